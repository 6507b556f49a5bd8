package dev.packtable.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.frontend.access.Permission;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Which pools {@code packtable verify} checks, and what it reports. */
class VerifyCommandTest extends BackupTestBase {
    @Test
    void checksPoolWhoseFirstMemberIsDetachedAndFollowsRename() throws Exception {
        Set<String> checkedPoolIds = ConcurrentHashMap.newKeySet();
        cluster.getApi().createRepository(new RepositoryName("d/deleted"), null);

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            if (target.endsWith("/-/maintenance")) {
                if (checkedPoolIds.isEmpty()) {
                    cluster.getFrontend().runMaintenance(new RepositoryName("a/app"), MaintenanceTask.DETACH);
                    cluster.updateRepository("c/tool", Map.of("name", "a/tool"));
                    cluster.deleteRepository("d/deleted");
                }
                checkedPoolIds.add(cluster.getPoolId(target.replaceFirst(".*/repositories/(.*)/-/.*", "$1")));
            }
            return target;
        })) {
            cluster.executeThrough(proxy, "verify").expectSuccess();
        }

        assertThat(checkedPoolIds)
                .containsExactlyInAnyOrder(
                        cluster.getPoolId("a/app"), cluster.getPoolId("b/app"), cluster.getPoolId("a/tool"));
    }

    @Test
    void suggestsSalvageByTheNameThatLedToThePool() throws Exception {
        cluster.getChunks().getValues().clear();

        assertThat(cluster.execute("verify", "b/app").output())
                .contains("affected repository a/app", "cluster salvage b/app --accept-data-loss");
    }

    @Test
    void printsNoCountThatTheTokenMayNotSee() throws Exception {
        Path tokenFile =
                Files.writeString(directory.resolve("token"), InMemoryCluster.createToken(Permission.ADMIN, "a/*"));

        assertThat(InMemoryCluster.executeOffline(
                                "verify",
                                "--url",
                                cluster.getFrontend().getEndpoint().url(),
                                "--token-file",
                                tokenFile)
                        .expectSuccess())
                .contains("Pools checked: 1.")
                .doesNotContain("0 objects");
    }

    @Test
    void checksPoolWhoseNameLeavesAndReturnsDuringTheRequest() throws Exception {
        Set<String> checkedPoolIds = ConcurrentHashMap.newKeySet();

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            if (cluster.listNames().contains("c/renamed")) {
                cluster.deleteRepository("c/tool");
                cluster.updateRepository("c/renamed", Map.of("name", "c/tool"));
            }
            if (target.endsWith("/c/tool/-/maintenance")) {
                if (checkedPoolIds.isEmpty()) {
                    cluster.updateRepository("c/tool", Map.of("name", "c/renamed"));
                    cluster.getApi().createRepository(new RepositoryName("c/tool"), null);
                }
                checkedPoolIds.add(cluster.getPoolId("c/tool"));
            }
            return target;
        })) {
            cluster.executeThrough(proxy, "verify");
        }

        assertThat(checkedPoolIds).contains(cluster.getPoolId("c/tool"));
    }
}
