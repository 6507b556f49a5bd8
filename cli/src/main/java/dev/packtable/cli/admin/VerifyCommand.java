package dev.packtable.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.RepositoryLister;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code packtable verify}. */
@Command(
        name = "verify",
        description = "Hash every object, check every ref and replica, and make the repairs that lose nothing.")
public final class VerifyCommand implements Callable<Integer> {
    private static final int MAX_ROUND_COUNT = 10;

    @Parameters(paramLabel = "OWNER/NAME", description = "Verify the pools of these repositories. Default: all pools.")
    private List<RepositoryName> requestedNames = new ArrayList<>();

    @Mixin
    private EndpointOptions endpoint;

    private final Set<String> checkedPoolIds = new HashSet<>();
    private int failureCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ApiClient client = new ApiClient(endpoint.resolveEndpoint());
        if (requestedNames.isEmpty()) {
            RepositoryLister lister = openLister(client);
            verifyRepositories(client, () -> lister.listNamesById("", this::reportFailure));
        } else {
            verifyRepositories(client, () -> resolveRequestedNames(client));
        }
        System.out.printf("Pools checked: %d. Failures: %d.%n", checkedPoolIds.size(), failureCount);
        return failureCount == 0 ? 0 : 1;
    }

    /** Damage can make the feed unreadable, and must still be reported. */
    private static RepositoryLister openLister(ApiClient client) throws IOException, InterruptedException {
        try {
            return RepositoryLister.open(client);
        } catch (RequestException e) {
            System.err.println("warning: the listing can miss a repository that is being renamed: " + e.getMessage());
            return RepositoryLister.openWithoutFeed(client);
        }
    }

    private Map<String, RepositoryName> resolveRequestedNames(ApiClient client)
            throws IOException, InterruptedException {
        Map<String, RepositoryName> nameById = new LinkedHashMap<>();
        for (RepositoryName name : List.copyOf(requestedNames)) {
            try {
                nameById.put(ApiClient.getId(client.getRepository(name)), name);
            } catch (CommandException e) {
                reportFailure(name, e.getMessage());
                requestedNames.remove(name);
            }
        }
        return nameById;
    }

    /** Repeats {@code listing}, which gives names by ID, to follow repositories that are renamed or detached meanwhile. */
    private void verifyRepositories(ApiClient client, Jobs.Job<Map<String, RepositoryName>> listing)
            throws IOException, InterruptedException {
        Map<String, RepositoryName> pending = listing.run();
        int totalCount = pending.size();
        for (int round = 1; round <= MAX_ROUND_COUNT && !pending.isEmpty(); round++) {
            for (Map.Entry<String, RepositoryName> entry : new LinkedHashMap<>(pending).entrySet()) {
                String counts = "[" + (totalCount - pending.size() + 1) + "/" + totalCount + "]";
                if (tryVerifyRepository(client, entry.getKey(), entry.getValue(), counts)) {
                    pending.remove(entry.getKey());
                }
            }
            if (!pending.isEmpty()) {
                Set<String> pendingIds = pending.keySet();
                pending = listing.run();
                pending.keySet().retainAll(pendingIds);
            }
        }
        pending.values()
                .forEach(name ->
                        reportFailure(name, "its name or pool changed in each of " + MAX_ROUND_COUNT + " attempts"));
    }

    /** Returns false if the repository has left {@code name} or its pool, so that the request may have checked another pool. */
    private boolean tryVerifyRepository(ApiClient client, String id, RepositoryName name, String counts)
            throws IOException, InterruptedException {
        try {
            Optional<String> poolId = findPoolId(client, id, name);
            if (poolId.isEmpty() || checkedPoolIds.contains(poolId.get())) {
                return poolId.isPresent();
            }
            System.err.printf("%s verifying pool %s of %s%n", counts, poolId.get(), name);
            try {
                JsonNode report = client.runMaintenance(name, List.of(MaintenanceTask.VERIFY), new ProgressPrinter());
                failureCount += printReport(name, report) ? 0 : 1;
                if (!report.path("pool_id").asText(poolId.get()).equals(poolId.get())) {
                    return false;
                }
            } catch (CommandException e) {
                if (e instanceof RequestException failure && failure.isProblem(Problem.NOT_FOUND)) {
                    return false;
                }
                reportFailure(name, e.getMessage());
            }
            return poolId.equals(findPoolId(client, id, name)) && checkedPoolIds.add(poolId.get());
        } catch (CommandException e) {
            reportFailure(name, e.getMessage());
            return true;
        }
    }

    private static Optional<String> findPoolId(ApiClient client, String id, RepositoryName name)
            throws IOException, InterruptedException {
        return client.findRepository(name)
                .filter(found -> ApiClient.getId(found).equals(id))
                .map(ApiClient::getPoolId);
    }

    private void reportFailure(RepositoryName name, @Nullable String reason) {
        System.out.println(name + ": not verified: " + reason);
        failureCount++;
    }

    /** Returns whether the pool is intact. */
    private static boolean printReport(RepositoryName name, JsonNode report) {
        if (report.has("verified_object_count")) {
            System.out.printf(
                    "%s: %d objects verified, %d copies repaired, %d objects lost%n",
                    name,
                    report.path("verified_object_count").asLong(),
                    report.path("repaired_copy_count").asLong(),
                    report.path("lost_object_count").asLong());
        } else {
            System.out.println(name + ": checked; the counts need admin permission on *");
        }
        report.path("repaired_repositories")
                .forEach(repaired -> System.out.println("  repaired repository " + repaired.asText()));
        report.path("lost_object_ids").forEach(id -> System.out.println("  lost object " + id.asText()));
        report.path("affected_repositories")
                .forEach(affected -> System.out.println("  affected repository " + affected.asText()));
        boolean hasUnverifiedCopies = report.path("has_unverified_copies").asBoolean();
        if (hasUnverifiedCopies) {
            System.out.println("  Some copies were not checked or not repaired. Repeat when all nodes are ready.");
        }
        report.path("unverified_nodes").forEach(nodeId -> System.out.println("  unverified node " + nodeId.asText()));
        if (hasDataLoss(report)) {
            // A repair may have detached name. After a recovery, an affected name can lead to another pool, or to none.
            boolean isRepaired = report.path("repaired_repositories")
                    .valueStream()
                    .anyMatch(repaired -> repaired.asText().equals(name.value()));
            System.out.println("  If the lost objects cannot be pushed again, run: packtable cluster salvage "
                    + (isRepaired ? "" : name + " ") + "--accept-data-loss");
        }
        return !hasDataLoss(report) && !hasUnverifiedCopies;
    }

    static boolean hasDataLoss(JsonNode report) {
        return report.path("lost_object_count").asLong() > 0
                || !report.path("affected_repositories").isEmpty();
    }
}
