package dev.packtable.chaos.workload;

import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.cluster.SshIdentity;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;

/** A full or partial clone by stock git, over SSH or HTTP, and then a push or lazy fetches. */
record StockGitRound(WorkloadState state, SshIdentity sshIdentity) {
    void runRound(RecordingClient client, RandomGenerator random) throws IOException {
        CloneFilter filter = ClientRound.selectElement(List.of(CloneFilter.values()), random);
        try (StockGitClient git = new StockGitClient(
                client,
                state,
                state.selectName(random),
                random.nextBoolean() ? 0 : 2,
                random.nextBoolean() ? sshIdentity : null)) {
            Response clone = git.cloneRepository(filter);
            if (filter == CloneFilter.NONE) {
                git.advanceMain(clone.refs(), random);
            } else if (clone.refs().containsKey(WorkloadState.MAIN)) {
                git.fetchBlobIfMissing(state.getCommit(clone.refs().get(WorkloadState.MAIN)));
                git.fetchBlobIfMissing(state.selectRecentCommit(random));
            }
        }
    }
}
