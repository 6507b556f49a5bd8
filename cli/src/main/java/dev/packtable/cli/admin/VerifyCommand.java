package dev.packtable.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.EndpointOptions;
import dev.packtable.cli.support.CommandException;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code packtable verify}. */
@Command(
        name = "verify",
        description = "Hash every object, check every ref and replica, and make the repairs that lose nothing.")
public final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "OWNER/NAME", description = "Verify the pools of these repositories. Default: all pools.")
    private List<RepositoryName> requestedNames = new ArrayList<>();

    @Mixin
    private EndpointOptions endpoint;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ApiClient client = new ApiClient(endpoint.resolveEndpoint());
        List<RepositoryName> names = requestedNames.isEmpty() ? client.listRepositories("") : requestedNames;
        Set<String> poolIds = new HashSet<>();
        int failureCount = 0;
        for (int index = 0; index < names.size(); index++) {
            RepositoryName name = names.get(index);
            try {
                String poolId = client.getRepository(name).at("/pool/id").asText();
                if (poolIds.add(poolId)) {
                    System.err.printf("[%d/%d] verifying pool %s of %s%n", index + 1, names.size(), poolId, name);
                    failureCount += verifyPool(client, name) ? 0 : 1;
                }
            } catch (CommandException e) {
                System.out.println(name + ": not verified: " + e.getMessage());
                failureCount++;
            }
        }
        System.out.printf("Pools checked: %d. Failures: %d.%n", poolIds.size(), failureCount);
        return failureCount == 0 ? 0 : 1;
    }

    private static boolean verifyPool(ApiClient client, RepositoryName name) throws IOException, InterruptedException {
        JsonNode report = client.runMaintenance(name, List.of(MaintenanceTask.VERIFY), new ProgressPrinter());
        System.out.printf(
                "%s: %d objects verified, %d copies repaired, %d objects lost%n",
                name,
                report.path("verified_object_count").asLong(),
                report.path("repaired_copy_count").asLong(),
                report.path("lost_object_count").asLong());
        report.path("repaired_repositories")
                .forEach(repaired -> System.out.println("  repaired repository " + repaired.asText()));
        report.path("lost_object_ids").forEach(id -> System.out.println("  lost object " + id.asText()));
        report.path("affected_repositories")
                .forEach(affected -> System.out.println("  affected repository " + affected.asText()));
        if (hasDataLoss(report)) {
            System.out.println("  If the lost objects cannot be pushed again, run: packtable cluster salvage "
                    + report.path("affected_repositories").path(0).asText(name.value()) + " --accept-data-loss");
        }
        return !hasDataLoss(report);
    }

    static boolean hasDataLoss(JsonNode report) {
        return report.path("lost_object_count").asLong() > 0
                || !report.path("affected_repositories").isEmpty();
    }
}
