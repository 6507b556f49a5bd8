package dev.packtable.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.bench.history.HistoryGenerator;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BranchTest {
    private static final String REF_NAME = "refs/heads/main";

    @TempDir
    static Path gitDirectory;

    private static BaseHistory base;

    @BeforeAll
    static void generateBase() throws IOException {
        HistoryGenerator.generateRepository(gitDirectory, 1000, 1);
        base = BaseHistory.loadHistory(Subprocess.forGit("git"), gitDirectory);
    }

    @Test
    void modelAgreesWithGitAfterEachPush() throws IOException {
        Subprocess git = Subprocess.forGit("git").withArguments("-C", gitDirectory);
        Branch branch = new Branch(base, REF_NAME, 1);
        for (int i = 0; i < 10; i++) {
            branch.prepareSmallPushes(1);
            byte[] pack = branch.getPendingPack();
            git.withArguments("index-pack", "--strict", "--fix-thin", "--stdin").runWithInput(pack);
            branch.acknowledgePush();

            Branch.Revision tip = branch.getAcknowledged();
            String range = base.getTip().name() + ".." + tip.id().name();
            assertThat(ByteBuffer.wrap(pack).getInt(8)).isBetween(5, 50);
            assertThat(ObjectSet.listObjects(git, range)).isEqualTo(tip.added());
            assertThat(ObjectSet.listObjects(git, "--filter=blob:none", range))
                    .isEqualTo(tip.added().minus(tip.addedBlobs()));
            assertThat(ObjectSet.listObjects(git, "--no-walk", tip.id().name()))
                    .isEqualTo(base.awaitExpectedObjects().depthOne().plus(tip.snapshotChange()));
        }
    }

    @Test
    void shallowUpdateExpectsTheObjectsThatOnlyTheNewSnapshotHas() throws IOException {
        Subprocess git = Subprocess.forGit("git").withArguments("-C", gitDirectory);
        Branch branch = new Branch(base, REF_NAME, 4);
        branch.prepareCommits(60);
        git.withArguments("index-pack", "--fix-thin", "--stdin").runWithInput(branch.getPendingPack());
        Subprocess listSnapshot = git.withArguments("rev-list", "--objects", "--no-object-names", "--no-walk");

        for (int commitsBehind : List.of(1, 7, 60, 1000)) {
            FetchPlan plan = branch.planShallowUpdate(branch.getRevision(60), commitsBehind);
            Set<String> missing = new HashSet<>(
                    listSnapshot.run(branch.getRevision(60).id().name()).lines().toList());
            listSnapshot.run(plan.haves().getFirst().name()).lines().forEach(missing::remove);
            assertThat(plan.expected().count()).isEqualTo(missing.size());
        }
    }

    @Test
    void replayReachesTheSameRevision() throws IOException {
        Branch original = new Branch(base, REF_NAME, 2);
        original.prepareCommits(30);
        original.acknowledgePush();
        Branch replayed = new Branch(base, REF_NAME, 2);

        replayed.replayUntil(original.getAcknowledged().id());

        assertThat(replayed.getAcknowledged()).isEqualTo(original.getAcknowledged());
    }

    @Test
    void staleOrMissingRefIsAWrongAnswer() throws IOException {
        Branch branch = new Branch(base, REF_NAME, 3);
        branch.prepareCommits(2);
        branch.acknowledgePush();

        assertThatThrownBy(() -> branch.findAdvertised(
                        Map.of(REF_NAME, branch.getRevision(1).id()), branch.getAcknowledged()))
                .isInstanceOf(WrongAnswerException.class);
        assertThatThrownBy(() -> branch.findAdvertised(Map.of(), branch.getAcknowledged()))
                .isInstanceOf(WrongAnswerException.class);
    }
}
