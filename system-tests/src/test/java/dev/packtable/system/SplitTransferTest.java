package dev.packtable.system;

import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Import and restore of a history that exceeds the limits of one push. */
@Tag("both-formats")
class SplitTransferTest extends TransferTestBase {
    private static final int MAX_PACK_BYTES = 100_000;

    private int nextBlobBytes = 40_000;

    @Test
    void importsUpdatesAndRestoresHistoryOverMaxPackSize() throws Exception {
        RawObject root = createCommit(createBlob());
        RawObject merge = createCommit(createBlob(), extendHistory(root), extendHistory(root));
        RawObject squash = createCommit(
                createTree(Map.of("a", createBlob(), "b", createBlob(), "c/d", createBlob(), "e", createBlob())),
                merge);
        Map<String, RawObject> refs = new HashMap<>(Map.of(MAIN, squash, "refs/heads/topic", extendHistory(root)));
        for (int index = 0; index < 4; index++) {
            refs.put("refs/tags/blob-" + index, createTag("blob-" + index, createBlob()));
        }
        GitClient source = createSource("a/app", refs);

        try (InMemoryCluster first = new InMemoryCluster(directory, MAX_PACK_BYTES);
                InMemoryCluster second = new InMemoryCluster(directory, MAX_PACK_BYTES)) {
            first.run("import", sourceDirectory);
            source.assertMirroredBy(first.getGitUrl("a/app"));
            source.setRef(MAIN, extendHistory(merge));
            first.run("import", sourceDirectory, "--update");
            first.run("backup", "create", outputDirectory);
            second.run("backup", "restore", outputDirectory);
            source.assertMirroredBy(second.getGitUrl("a/app"));
        }
    }

    @Test
    void blobOverMaxPackSizeFailsAndLeavesNoRepository() throws Exception {
        createSource("a/app", Map.of(MAIN, createCommit(createRandomBlob(200 * MAX_PACK_BYTES), history.getLast())));

        try (InMemoryCluster target = new InMemoryCluster(directory, MAX_PACK_BYTES)) {
            Execution execution = target.execute("import", sourceDirectory);

            assertThat(execution.expectFailure() + execution.output()).contains("exceeds the limit of 100000 bytes");
            assertThat(target.listNames()).isEmpty();
        }
    }

    @Test
    void splitUpdateDoesNotExposeHiddenHistory() throws Exception {
        GitClient source = createSource("a/app", Map.of(MAIN, history.get(0)));
        source.run("config", "transfer.hideRefs", "refs/private");
        Set<String> observedNames = ConcurrentHashMap.newKeySet();

        try (InMemoryCluster target = new InMemoryCluster(directory, MAX_PACK_BYTES);
                LoadBalancer proxy = LoadBalancer.intercept(target.getFrontend(), exchange -> {
                    observedNames.addAll(target.listRefs("a/app").keySet());
                    return exchange.getRequestURI().toString();
                })) {
            target.run("import", sourceDirectory);
            source.setRef("refs/private/topic", extendHistory(history.get(0)));
            target.executeThrough(proxy, "import", sourceDirectory, "--update").expectSuccess();
        }

        assertThat(observedNames)
                .anyMatch(name -> name.contains("packtable-import-"))
                .allMatch(name -> name.equals(MAIN) || name.startsWith("refs/private/"));
    }

    private RawObject createBlob() {
        return createRandomBlob(nextBlobBytes++);
    }

    private RawObject extendHistory(RawObject base) {
        RawObject tip = base;
        for (int index = 0; index < 4; index++) {
            tip = createCommit(createBlob(), tip);
        }
        return tip;
    }
}
