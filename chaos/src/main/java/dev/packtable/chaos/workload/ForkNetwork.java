package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.chaos.record.RefChange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The refs of an upstream and its forks. The forks share a history that the upstream lacks, with the same tags on it,
 * and each has one commit of its own.
 *
 * @param base the upstream's main branch
 * @param forkRefs the refs of each fork, by its name without the owner
 */
record ForkNetwork(GeneratedCommit base, Map<String, Map<String, GeneratedCommit>> forkRefs) {
    static final String UPSTREAM_NAME = "upstream";

    private static final int MAX_FORK_COUNT = 4;
    private static final int MAX_BASE_COMMIT_COUNT = 50;

    /** A commit adds 5 objects on average. */
    private static final int MAX_SHARED_COMMIT_COUNT = 800;

    private static final int COMMITS_PER_MERGE = 8;

    static ForkNetwork generateNetwork(RandomGenerator random) {
        GeneratedCommit base = generateHistory(GeneratedCommit.NONE, MAX_BASE_COMMIT_COUNT, random);
        GeneratedCommit sharedTip = generateHistory(base, MAX_SHARED_COMMIT_COUNT, random);
        Map<String, GeneratedCommit> tags = TagBatch.generateTags(
                R_TAGS + "v", GeneratedCommit.listRange(List.of(sharedTip), List.of(base)), random);
        Map<String, Map<String, GeneratedCommit>> forkRefs = new TreeMap<>();
        for (int index = random.nextInt(2, MAX_FORK_COUNT + 1); index > 0; index--) {
            Map<String, GeneratedCommit> refs = new TreeMap<>(tags);
            refs.put(WorkloadState.MAIN, new GeneratedCommit(sharedTip, random));
            forkRefs.put("fork-" + index, refs);
        }
        return new ForkNetwork(base, forkRefs);
    }

    Push createUpstreamPush() {
        return Push.ofCommits(WorkloadState.MAIN, RefChange.ZERO_ID, base, GeneratedCommit.NONE);
    }

    /** Returns the push that takes a new fork of the upstream to {@code refs}. */
    Push createForkPush(Map<String, GeneratedCommit> refs) {
        return Push.ofRefs(Map.of(WorkloadState.MAIN, base.id), refs, List.of(base));
    }

    /** Returns the tip of a history with merges, whose length is log-uniform up to about {@code maxCommitCount}. */
    private static GeneratedCommit generateHistory(GeneratedCommit base, int maxCommitCount, RandomGenerator random) {
        GeneratedCommit tip = new GeneratedCommit(base, random);
        GeneratedCommit branchPoint = tip;
        for (int count = (int) Math.pow(maxCommitCount, random.nextDouble()); count > 1; count--) {
            if (random.nextInt(COMMITS_PER_MERGE) == 0) {
                GeneratedCommit topic = new GeneratedCommit(branchPoint, random);
                tip = new GeneratedCommit(tip, topic, GeneratedCommit.DEFAULT_TEXT_BLOB_BYTES, random);
                branchPoint = tip;
            } else {
                tip = new GeneratedCommit(tip, random);
            }
        }
        return tip;
    }
}
