package dev.packtable.chaos.workload;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Generates the tags of a push of many refs. */
final class TagBatch {
    /** With one branch, a push has at most 200 refs. */
    private static final int MAX_TAG_COUNT = 199;

    private static final int MAX_SMALL_TAG_COUNT = 40;

    /** The tags are in turn lightweight, annotated, and tags of annotated tags. */
    private static final int TAG_DEPTH_COUNT = 3;

    private TagBatch() {}

    /** Returns up to 199 tags whose names start with {@code prefix}, each on a random one of {@code commits}. */
    static Map<String, GeneratedCommit> generateTags(
            String prefix, List<GeneratedCommit> commits, RandomGenerator random) {
        int tagCount = 1 + random.nextInt(random.nextBoolean() ? MAX_SMALL_TAG_COUNT : MAX_TAG_COUNT);
        Map<String, GeneratedCommit> tipsByRef = new TreeMap<>();
        for (int index = 0; index < tagCount; index++) {
            tipsByRef.put(
                    prefix + index + AnnotatedTags.SUFFIX.repeat(index % TAG_DEPTH_COUNT),
                    ClientRound.selectElement(commits, random));
        }
        return tipsByRef;
    }

    static Map<String, String> toIds(Map<String, GeneratedCommit> tipsByRef) {
        return tipsByRef.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, ref -> AnnotatedTags.computeRefId(ref.getKey(), ref.getValue().id)));
    }
}
