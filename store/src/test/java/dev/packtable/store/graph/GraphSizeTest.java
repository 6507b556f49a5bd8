package dev.packtable.store.graph;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.layout.TestPack;
import dev.packtable.table.KnownIssue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small commits that each add many objects with scattered numbers. */
class GraphSizeTest {
    private StoreFixture fixture;
    private ObjectId base;
    private ObjectId everyOtherFile;

    @BeforeEach
    void pushFiles(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        base = fixture.history.createCommit(Map.of("a", "a"));
        everyOtherFile = createCommit(IntStream.range(0, 2_000).map(index -> 2 * index));
        fixture.push(UPSTREAM, MAIN, base);
        fixture.push(UPSTREAM, "refs/heads/all", createCommit(IntStream.range(0, 4_000)));
        fixture.push(UPSTREAM, "refs/heads/topic", everyOtherFile);
    }

    @Test
    void mergeCommitsDoNotExpandInStorage() throws IOException {
        TestPack pack = new TestPack();
        ObjectId tip = addCommits(pack, 2_000, base, List.of(base, everyOtherFile));
        long maxBytes = getStoredBytes() + 10L * pack.toBytes().length + (1 << 20);

        pack.pushTag(fixture.store.open(UPSTREAM), tip);

        assertThat(getStoredBytes()).isLessThanOrEqualTo(maxBytes);
        fixture.push(UPSTREAM, "refs/heads/topic", ObjectId.zeroId());
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.GC).removedObjectCount())
                .isZero();
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void rootCommitsDoNotExpandInStorage() throws IOException {
        long formerBytes = getStoredBytes();

        long packBytes = pushRootCommits();

        KnownIssue.assertFixed(
                "[added bytes]",
                () -> assertThat(getStoredBytes() - formerBytes)
                        .as("added bytes")
                        .isLessThanOrEqualTo(10 * packBytes + (1 << 20)));
    }

    @Test
    void commitsThatIntroduceManyStoredObjectsCanBePushedAndDetached() throws IOException {
        pushRootCommits();

        long objectCount = fixture.getObjectCount(UPSTREAM);
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.DETACH);
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(objectCount);
    }

    /** Returns the size of the pack. */
    private long pushRootCommits() throws IOException {
        TestPack pack = new TestPack();
        pack.pushTag(fixture.store.open(UPSTREAM), addCommits(pack, 600, everyOtherFile, List.of()));
        return pack.toBytes().length;
    }

    private ObjectId createCommit(IntStream fileIndexes) throws IOException {
        return fixture.history.createCommit(
                fileIndexes.boxed().collect(Collectors.toMap("file%05d"::formatted, Object::toString)));
    }

    /** Adds commits with the tree of {@code treeSource}, and returns a merge of all of them. */
    private ObjectId addCommits(TestPack pack, int commitCount, ObjectId treeSource, List<ObjectId> parents)
            throws IOException {
        List<ObjectId> commits = new ArrayList<>();
        for (int index = 0; index < commitCount; index++) {
            commits.add(addCommit(pack, treeSource, parents, index));
        }
        return addCommit(pack, treeSource, commits, 0);
    }

    private ObjectId addCommit(TestPack pack, ObjectId treeSource, List<ObjectId> parents, int index)
            throws IOException {
        String parentLines =
                parents.stream().map(parent -> "parent " + parent.name() + "\n").collect(Collectors.joining());
        String identity = "test <test@example.com> 1700000000 +0000";
        byte[] commit = "tree %s\n%sauthor %s\ncommitter %s\n\nCommit %d\n"
                .formatted(fixture.history.getTree(treeSource).name(), parentLines, identity, identity, index)
                .getBytes(ISO_8859_1);
        pack.addObject(OBJ_COMMIT, commit);
        return ObjectFormat.SHA_1.computeId(OBJ_COMMIT, ByteBuffer.wrap(commit));
    }

    private long getStoredBytes() {
        return fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes();
    }
}
