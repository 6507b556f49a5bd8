package dev.packtable.frontend;

import com.github.mustachejava.DefaultMustacheFactory;
import dev.packtable.frontend.admission.LoadShedder;
import dev.packtable.frontend.admission.Workload;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tag;
import java.io.StringWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Renders the operator's status page. The template escapes every value. Thread-safe. */
final class StatusPage {
    private static final String TEMPLATE = "dev/packtable/frontend/status.html";
    private static final String MAINTENANCE_PREFIX = "packtable.maintenance.";

    private final FrontendServices services;
    private final RequestStatistics requests;
    private final UsageTables usage;
    private final LoadShedder shedder;

    StatusPage(FrontendServices services, RequestStatistics requests, UsageTables usage, LoadShedder shedder) {
        this.usage = usage;
        this.shedder = shedder;
        this.services = services;
        this.requests = requests;
    }

    String renderHtml(Optional<String> unreadyReason) {
        CompletableFuture<List<StatusTable>> usageTables = usage.startReading();
        List<StatusTable> tables = new ArrayList<>(readClusterTables());
        tables.addAll(usageTables.join());
        tables.addAll(List.of(requests.createTable(), createAdmissionTable(), createMaintenanceTable()));
        List<String> problems = Stream.concat(
                        unreadyReason.stream(), tables.stream().flatMap(table -> table.problems().stream()))
                .toList();
        StringWriter html = new StringWriter();
        new DefaultMustacheFactory()
                .compile(TEMPLATE)
                .execute(
                        html,
                        Map.of(
                                "state",
                                problems.isEmpty() ? "healthy" : "not healthy",
                                "problems",
                                problems,
                                "time",
                                Instant.now().truncatedTo(ChronoUnit.SECONDS),
                                "tables",
                                tables));
        return html.toString();
    }

    /** The page matters most when storage is down, so that must not fail it. */
    private List<StatusTable> readClusterTables() {
        try {
            return services.clusterStatus().get();
        } catch (RuntimeException e) {
            return List.of(new StatusTable(
                    "Storage",
                    List.of("Error"),
                    List.of(List.of(e.toString())),
                    List.of("the status of storage cannot be read")));
        }
    }

    private StatusTable createAdmissionTable() {
        List<List<String>> rows = Arrays.stream(Workload.values())
                .map(Workload::getLabel)
                .map(label -> List.of(
                        label,
                        readAdmissionGauge("running", label),
                        readAdmissionGauge("queued", label),
                        readAdmissionGauge("suspended", label)))
                .toList();
        return new StatusTable(
                "Admission control on this front end",
                List.of("Workload", "Running", "Queued", "Waiting for storage"),
                rows,
                shedder.isOverloaded() ? List.of("this front end is overloaded, and refuses requests") : List.of());
    }

    private String readAdmissionGauge(String name, String workloadLabel) {
        return formatValue(services.registry()
                .get("packtable.admission." + name)
                .tag("workload", workloadLabel)
                .gauge());
    }

    private StatusTable createMaintenanceTable() {
        List<List<String>> rows = services.registry().getMeters().stream()
                .filter(meter -> meter.getId().getName().startsWith(MAINTENANCE_PREFIX))
                .map(meter -> List.of(formatName(meter.getId()), formatValue(meter)))
                .sorted(Comparator.comparing(List::getFirst))
                .toList();
        return new StatusTable("Maintenance on this front end", List.of("Metric", "Value"), rows);
    }

    private static String formatName(Meter.Id id) {
        return Stream.concat(
                        Stream.of(id.getName()
                                .substring(MAINTENANCE_PREFIX.length())
                                .replace('.', ' ')),
                        id.getTags().stream().map(Tag::getValue))
                .collect(Collectors.joining(", "));
    }

    private static String formatValue(Meter meter) {
        return String.format(
                Locale.ROOT, "%,.0f", meter.measure().iterator().next().getValue());
    }
}
