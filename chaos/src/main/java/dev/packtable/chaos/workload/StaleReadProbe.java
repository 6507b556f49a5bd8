package dev.packtable.chaos.workload;

import dev.packtable.chaos.record.RefChange;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * Exposes refs that a front end caches for only milliseconds. In each trial, one thread polls a front end, which keeps
 * any cache there filled. Another updates a ref and reads it from that front end at once. The update sends no objects
 * and the repository is small, so little time passes between the write and the read. The checker judges the responses.
 */
record StaleReadProbe(List<RecordingClient> clients, String name, RandomGenerator random) {
    static final int TRIAL_COUNT = 150;

    private static final String BRANCH = "refs/heads/probe";
    private static final List<RecordingClient.Listing> LISTINGS = List.of(RecordingClient.Listing.values());

    /** Advances a new branch along the ancestry of {@code tip}, one commit per trial. */
    void runTrials(GeneratedCommit tip) throws IOException {
        for (GeneratedCommit commit : tip.streamAncestry().toList().reversed()) {
            runTrial(commit);
        }
    }

    private void runTrial(GeneratedCommit commit) throws IOException {
        RecordingClient reader = selectClient();
        RecordingClient.Listing listing = LISTINGS.get(random.nextInt(LISTINGS.size()));
        String oldId = reader.listRefs(name, listing).refs().getOrDefault(BRANCH, RefChange.ZERO_ID);
        AtomicBoolean isAnswered = new AtomicBoolean();
        Parallel.runAll(
                () -> {
                    while (!isAnswered.get()) {
                        reader.listRefs(name, listing);
                    }
                },
                () -> {
                    try {
                        updateBranch(oldId, commit);
                    } finally {
                        isAnswered.set(true);
                    }
                    reader.listRefs(name, listing);
                });
    }

    private void updateBranch(String oldId, GeneratedCommit commit) {
        if (random.nextBoolean()) {
            selectClient().sendPush(name, Push.ofCommits(BRANCH, oldId, commit, commit));
        } else {
            selectClient().updateRefs(name, List.of(new RefChange(BRANCH, oldId, commit.id)), name);
        }
    }

    private RecordingClient selectClient() {
        return clients.get(random.nextInt(clients.size()));
    }
}
