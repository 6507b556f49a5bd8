package dev.packtable.system;

import static dev.packtable.system.GitObjects.createChain;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Concurrent pushes of so many refs that each rewrites the stored ref layers. Each protocol is one round. */
class ConcurrentTagPushTest extends ProtocolTestBase {
    private static final int TAG_COUNT = 40;
    private static final int BATCH_COUNT = 3;

    private final RawObject base = createChain("base", 1).getLast();

    @Test
    void forksReceiveTheSameTaggedCommit() throws Exception {
        pushRef(MAIN, base);
        RawObject shared = createChain("shared", 1, base).getLast();
        List<String> urls = List.of(
                writer.getGitUrl(writer.createFork(repository)), reader.getGitUrl(reader.createFork(repository)));
        List<GitClient> clients = createClients();
        for (int index = 0; index < clients.size(); index++) {
            Map<String, RawObject> refs = createTags("v", shared);
            refs.put(MAIN, createChain("fork-" + index, 1, shared).getLast());
            clients.get(index).setRefs(refs);
        }

        Parallel.forEachIndex(2, 2, index -> clients.get(index).run("push", "--tags", urls.get(index), MAIN));
        writer.runMaintenance(repository, MaintenanceTask.GC);

        for (int index = 0; index < clients.size(); index++) {
            clients.get(index).assertMirroredBy(urls.get(index));
        }
    }

    @Test
    void clientsCreateAndDeleteTheirOwnTags() throws Exception {
        pushRef(MAIN, base);
        List<String> urls = List.of(writeUrl, readUrl);
        List<GitClient> clients = createClients();

        Parallel.forEachIndex(2, 2, index -> {
            GitClient client = clients.get(index);
            for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
                String prefix = "client-" + index + "-batch-" + batchIndex + "-";
                client.setRefs(createTags(prefix, createChain(prefix, 1, base).getLast()));
                String pattern = "refs/tags/" + prefix + "*";
                client.run("push", urls.get(index), pattern + ":" + pattern);
                client.run("push", "--prune", urls.get(index), "refs/absent/*:" + pattern);
            }
        });

        source.assertMirroredBy(readUrl);
    }

    private List<GitClient> createClients() throws IOException {
        return List.of(source.cloneFrom(writeUrl, "--bare"), source.cloneFrom(readUrl, "--bare"));
    }

    private static Map<String, RawObject> createTags(String prefix, RawObject commit) {
        Map<String, RawObject> tags = new HashMap<>();
        for (int index = 0; index < TAG_COUNT; index++) {
            tags.put("refs/tags/" + prefix + index, commit);
        }
        return tags;
    }
}
