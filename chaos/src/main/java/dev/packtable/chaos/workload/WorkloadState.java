package dev.packtable.chaos.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** The repository names and commits that the clients share. Thread-safe. A listed name may be stale, as a user's is. */
final class WorkloadState {
    static final String MAIN = "refs/heads/main";
    static final String FORCE_OWNER = "force/";

    /** These are never renamed or deleted. */
    static final List<String> PERMANENT_NAMES = List.of("strict/root", FORCE_OWNER + "root");

    private static final int RECENT_COMMIT_COUNT = 500;
    private static final Pattern RECORDED_NAME =
            Pattern.compile("(strict|force|bulk|access|tenant|(network|pull)-\\p{XDigit}{16})/.*");

    private final List<String> names = new ArrayList<>(PERMANENT_NAMES);
    private final List<GeneratedCommit> commits = new ArrayList<>();
    private final Map<String, GeneratedCommit> commitsById = new HashMap<>();
    private final int textBlobBytes;
    private int nextNameIndex;

    WorkloadState(int textBlobBytes) {
        this.textBlobBytes = textBlobBytes;
    }

    /** Returns whether the history has every change of {@code name}, unlike those of an import or of other users. */
    static boolean isRecorded(String name) {
        return RECORDED_NAME.matcher(name).matches();
    }

    static boolean allowsForcePush(String name) {
        return name.startsWith(FORCE_OWNER);
    }

    synchronized String createName(boolean allowsForcePush) {
        return (allowsForcePush ? FORCE_OWNER : "strict/") + "copy-" + nextNameIndex++;
    }

    synchronized void addName(String name) {
        if (!names.contains(name)) {
            names.add(name);
        }
    }

    synchronized void removeName(String name) {
        if (!PERMANENT_NAMES.contains(name)) {
            names.remove(name);
        }
    }

    synchronized int countNames() {
        return names.size();
    }

    /** Prefers older names, so that a few repositories are contended. */
    synchronized String selectName(RandomGenerator random) {
        return names.get(Math.min(random.nextInt(names.size()), random.nextInt(names.size())));
    }

    GeneratedCommit createCommit(GeneratedCommit parent, RandomGenerator random) {
        return createMerge(parent, GeneratedCommit.NONE, random);
    }

    synchronized GeneratedCommit createMerge(
            GeneratedCommit parent, GeneratedCommit secondParent, RandomGenerator random) {
        GeneratedCommit commit = new GeneratedCommit(parent, secondParent, textBlobBytes, random);
        commits.add(commit);
        commitsById.put(commit.id, commit);
        return commit;
    }

    /** Lets {@link #getCommit} peel the annotated tags among {@code tipsByRef}. Call it before they are pushed. */
    synchronized void addTags(Map<String, GeneratedCommit> tipsByRef) {
        tipsByRef.forEach((refName, commit) -> {
            for (RawObject tag : AnnotatedTags.listObjects(refName, commit.id)) {
                commitsById.put(tag.id.name(), commit);
            }
        });
    }

    /** Peels a tag. Returns {@link GeneratedCommit#NONE} for an ID that this process did not generate. */
    synchronized GeneratedCommit getCommit(String id) {
        return commitsById.getOrDefault(id, GeneratedCommit.NONE);
    }

    /** Selects a commit of any repository. It may have been rejected, or have become garbage. */
    synchronized GeneratedCommit selectRecentCommit(RandomGenerator random) {
        return commits.get(commits.size() - 1 - random.nextInt(Math.min(commits.size(), RECENT_COMMIT_COUNT)));
    }
}
