package dev.packtable.system;

import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createTree;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.RepositoryName;
import java.io.OutputStream;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Blobs that do not fit in a front end's heap. They are pushed once, since only fetches differ between protocols. */
class LargeBlobTest {
    private static final int SIZE = (TestCluster.FRONTEND_HEAP_MIB + 16) << 20;

    @Test
    void storesAndServesBlobAndDeltaLargerThanHeap(@TempDir Path directory) throws Exception {
        Frontend frontend = TestCluster.getShared().getFrontend(0);
        RepositoryName repository = frontend.createRepository();
        WireClient wire = new WireClient(frontend, repository, Protocol.V0);
        RawObject base = new RawObject(OBJ_BLOB, new byte[SIZE], List.of());
        RawObject derived = new RawObject(OBJ_BLOB, new byte[SIZE - 1], List.of());
        RawObject tree = createTree(Map.of("base", base, "derived", derived));
        RawObject commit = createCommit(tree);
        byte[] pack = new PackBuilder()
                .add(commit, tree, base)
                .addRefDelta(base, PackBuilder.encodeDelta(SIZE, SIZE - 1, ""))
                .build();

        ProtocolTestBase.assertAccepted(wire.createRef(ProtocolTestBase.MAIN, commit, pack), ProtocolTestBase.MAIN);

        var raw = frontend.send(
                frontend.createRequest("/api/v1/repositories/" + repository + "/-/raw?path=base"),
                BodyHandlers.ofInputStream());
        assertThat(raw.body().transferTo(OutputStream.nullOutputStream())).isEqualTo(SIZE);

        // Fetched without its base, the delta has to be expanded by the server.
        for (Protocol protocol : Protocol.values()) {
            String blobId = (protocol == Protocol.V0 ? base : derived).getId();
            GitClient client = GitClient.initBare(directory.resolve(protocol.name()), protocol);
            client.run(
                    "-c",
                    "fetch.unpackLimit=1",
                    "fetch",
                    TestCluster.getShared().getFrontend(1).getGitUrl(repository),
                    blobId);
            assertThat(client.listStoredObjects()).containsExactly(blobId);
        }
    }
}
