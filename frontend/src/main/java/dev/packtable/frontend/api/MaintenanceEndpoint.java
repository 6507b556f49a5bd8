package dev.packtable.frontend.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.http.ProblemJson;
import dev.packtable.frontend.request.Heartbeats;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.LatestProgress;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.ResponseStream;
import dev.packtable.store.InconsistentPoolException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositoryStore;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs maintenance tasks, and answers with one report or with a stream of progress lines that ends in one. */
final class MaintenanceEndpoint {
    private static final Logger LOG = LoggerFactory.getLogger(MaintenanceEndpoint.class);
    private static final String STREAM_TYPE = "application/x-ndjson";

    record Body(@Nullable Set<MaintenanceTask> tasks) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record ReportJson(
            @Nullable String poolId,
            @Nullable Long removedObjectCount,
            @Nullable Long verifiedObjectCount,
            @Nullable Long repairedCopyCount,
            @Nullable Long lostObjectCount,
            List<String> lostObjectIds,
            List<String> affectedRepositories,
            List<String> repairedRepositories,
            boolean hasUnverifiedCopies,
            List<String> unverifiedNodes) {
        /** The report covers the whole pool, so counts, names and IDs are limited to what {@code grant} may see. */
        static ReportJson from(
                @Nullable String poolId, MaintenanceReport report, Grant grant, Predicate<RepositoryName> isInScope) {
            return new ReportJson(
                    poolId,
                    grant.isClusterAdmin() ? report.removedObjectCount() : null,
                    grant.isClusterAdmin() ? report.verifiedObjectCount() : null,
                    grant.isClusterAdmin() ? report.repairedCopyCount() : null,
                    grant.isClusterAdmin() ? report.lostObjectCount() : null,
                    grant.isClusterAdmin()
                            ? report.lostObjectIds().stream()
                                    .map(ObjectId::name)
                                    .toList()
                            : List.of(),
                    listReadableNames(report.affectedRepositories(), isInScope),
                    listReadableNames(report.repairedRepositories(), isInScope),
                    !report.unverifiedNodeIds().isEmpty(),
                    grant.isClusterAdmin() ? report.unverifiedNodeIds() : List.of());
        }

        private static List<String> listReadableNames(List<RepositoryName> names, Predicate<RepositoryName> isInScope) {
            return names.stream().filter(isInScope).map(RepositoryName::value).toList();
        }
    }

    private final RepositoryStore store;
    private final Heartbeats heartbeats;

    MaintenanceEndpoint(RepositoryStore store, Heartbeats heartbeats) {
        this.store = store;
        this.heartbeats = heartbeats;
    }

    void runMaintenance(ApiCall call) throws IOException {
        Consumer<Repository> permissionCheck = call.createPermissionCheck(Permission.ADMIN);
        Set<MaintenanceTask> tasks = call.readBody(Body.class).tasks();
        if (tasks == null || tasks.isEmpty()) {
            throw new InvalidRequestException("tasks must have at least one of compact, gc, verify and detach");
        }
        // A detach precedes the GC, so the members of the pool that it leaves are outside the scope of that GC.
        boolean endsPoolRetention = call.grant().isClusterAdmin() && !tasks.contains(MaintenanceTask.DETACH);
        call.permit().acquireSlot(Workload.MAINTENANCE);
        Function<ProgressListener, ReportJson> maintenance = progress -> {
            AtomicReference<String> poolId = new AtomicReference<>();
            MaintenanceReport report = store.runMaintenance(
                    call.getRepositoryName(),
                    permissionCheck.andThen(repository ->
                            poolId.set(repository.getPoolStatistics().id())),
                    tasks,
                    endsPoolRetention,
                    call.grant().isClusterAdmin() ? progress : ProgressListener.NONE);
            return ReportJson.from(poolId.get(), report, call.grant(), name -> isInScope(call, name));
        };
        if (String.valueOf(call.exchange().getHeader(HttpHeaderNames.ACCEPT)).contains(STREAM_TYPE)) {
            streamProgress(call.exchange(), maintenance);
        } else {
            call.sendJson(runTasks(maintenance, ProgressListener.NONE));
        }
    }

    private boolean isInScope(ApiCall call, RepositoryName name) {
        try {
            return call.grant().isClusterAdmin()
                    || name.equals(call.getRepositoryName())
                    || call.grant().allows(Permission.READ, store.open(name));
        } catch (RepositoryNotFoundException _) {
            return call.grant().allows(Permission.READ, name);
        }
    }

    private static ReportJson runTasks(Function<ProgressListener, ReportJson> maintenance, ProgressListener progress) {
        try {
            return maintenance.apply(progress);
        } catch (InconsistentPoolException e) {
            // The message can name a private member of the pool.
            LOG.warn("maintenance was refused: {}", e.getMessage());
            throw new ProblemException(Problem.CONFLICT, "the pool is inconsistent; run verify alone first");
        }
    }

    private void streamProgress(Exchange exchange, Function<ProgressListener, ReportJson> maintenance)
            throws IOException {
        ResponseStream output = exchange.openResponse(STREAM_TYPE);
        LatestProgress progress = new LatestProgress("Starting");
        Object lastLine;
        try (var _ = heartbeats.start(() -> {
            Json.writeLine(output, Map.of("progress", progress.getReport()));
            output.flush();
        })) {
            lastLine = Map.of("report", runTasks(maintenance, progress));
        } catch (RuntimeException e) {
            if (!exchange.isCommitted()) {
                throw e;
            }
            lastLine = Map.of("problem", ProblemJson.from(exchange.getRequest().recordFailure(e)));
        }
        Json.writeLine(output, lastLine);
    }
}
