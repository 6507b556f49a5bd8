package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.sun.net.httpserver.HttpServer;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** REST calls whose repository or source changes while they run. */
final class ConcurrentChangeApiTest extends FrontendTestBase {
    private static final RepositoryName UPSTREAM = new RepositoryName("acme/app");
    private static final RepositoryName FORK = new RepositoryName("user/app");

    @Test
    void diffOfSweptRepositoryIsNoInternalError() throws Exception {
        InMemoryContentTable objectIndex = new InMemoryContentTable();
        Tables tables = new Tables(new InMemoryContentTable(), objectIndex, new InMemoryMetadataTable());
        StoreOptions options = StoreOptions.createDefault(directory);
        try (var store = new TableRepositoryStore(tables, options, new SimpleMeterRegistry());
                var coldStore = new TableRepositoryStore(tables, options, new SimpleMeterRegistry())) {
            store.create(RepositorySettings.createDefault(UPSTREAM));
            store.fork(UPSTREAM, FORK);
            frontend.interceptor.replacements.put("open", () -> store.open(UPSTREAM));
            String tipId = startWithOneCommit();
            // The request has opened the repository and found its commit when the sweep deletes the index cells.
            Repository opened = coldStore.open(UPSTREAM);
            assertThat(opened.findObject(ObjectId.fromString(tipId))).isPresent();
            frontend.interceptor.replacements.put("open", () -> {
                frontend.interceptor.replacements.clear();
                return opened;
            });
            store.delete(UPSTREAM);
            store.runMaintenance(FORK, Set.of(MaintenanceTask.GC), ProgressListener.NONE);
            objectIndex.getValues().clear();

            TestFrontend.Response response = frontend.callApi("GET", APP + "/-/diff?revision=main", "");

            assertThat(response.assertStatus(200).getText()).contains("README");
        }
    }

    @Test
    void adminUpdatesRefFromSourceThatBecamePrivate() throws Exception {
        HttpServer forge = HttpServer.create(TestFrontend.ANY_PORT, 0, "/", exchange -> {
            if (new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("refs/pull/")) {
                // The change of the target makes the update read both repositories again.
                setPublic(false);
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"rejections\":{}}".getBytes(UTF_8));
            exchange.close();
        });
        forge.start();
        try {
            frontend.preReceiveUrl =
                    URI.create("http://127.0.0.1:" + forge.getAddress().getPort() + "/");
            String tipId = startWithOneCommit();
            frontend.store.fork(UPSTREAM, FORK);
            setPublic(true);

            TestFrontend.Response response = frontend.callApi(
                    "POST",
                    APP + "/-/refs",
                    "{'source':'%s','updates':[{'name':'refs/pull/1/head','old_id':'%s','new_id':'%s'}]}"
                            .formatted(FORK, ZERO_ID, tipId));

            response.assertStatus(200);
        } finally {
            forge.stop(0);
        }
    }

    @Test
    void mergeFromOwnRepositorySucceedsBesidePush() throws Exception {
        String tipId = startWithOneCommit();
        commitFile("file", "first");
        String push = "-C work push -q " + frontend.getGitUrl() + " main:topic";
        runGit(push);
        commitFile("file", "second");
        runBeforeSecondOpen(() -> runGit(push));

        frontend.callApi(
                        "POST",
                        APP + "/-/merge",
                        ("{'source':'acme/app','ref':'refs/heads/main','old_id':'%s','revision':'topic','message':'m',"
                                        + "'author':{'name':'A','email':'a@example.com'}}")
                                .formatted(tipId))
                .assertStatus(200);
    }

    @Test
    void refUpdateFromOwnRepositorySucceedsBesideDetach() throws Exception {
        String tipId = startWithOneCommit();
        runBeforeSecondOpen(
                () -> frontend.store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE));

        frontend.callApi(
                        "POST",
                        APP + "/-/refs",
                        "{'source':'acme/app','updates':[{'name':'refs/heads/topic','old_id':'%s','new_id':'%s'}]}"
                                .formatted(ZERO_ID, tipId))
                .assertStatus(200);
    }

    private void runBeforeSecondOpen(Executable change) {
        AtomicInteger openCount = new AtomicInteger();
        frontend.interceptor.beforeCall = methodName -> {
            if (methodName.equals("open") && openCount.incrementAndGet() == 2) {
                assertDoesNotThrow(change);
            }
        };
    }

    private void setPublic(boolean isPublic) {
        for (RepositoryName name : List.of(UPSTREAM, FORK)) {
            frontend.store.updateSettings(
                    name, _ -> new RepositorySettings(name, "main", isPublic, false, List.of(), List.of()));
        }
    }
}
