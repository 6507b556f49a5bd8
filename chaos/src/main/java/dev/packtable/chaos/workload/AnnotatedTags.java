package dev.packtable.chaos.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import java.util.ArrayList;
import java.util.List;

/**
 * Derives the tag objects of a ref from its name and its commit. Each {@link #SUFFIX} at the end of the name adds one tag
 * object, so a name with two is a tag of a tag, and any other ref points to its commit.
 */
final class AnnotatedTags {
    static final String SUFFIX = "-annotated";

    private AnnotatedTags() {}

    /** Returns the tag objects between {@code refName} and {@code commitId}. The ref points to the last. */
    static List<RawObject> listObjects(String refName, String commitId) {
        if (!refName.endsWith(SUFFIX)) {
            return List.of();
        }
        List<RawObject> tags =
                new ArrayList<>(listObjects(refName.substring(0, refName.length() - SUFFIX.length()), commitId));
        String content =
                "object " + (tags.isEmpty() ? commitId : tags.getLast().id.name())
                        + "\ntype " + (tags.isEmpty() ? "commit" : "tag")
                        + "\ntag " + refName.substring(R_TAGS.length())
                        + "\ntagger Chaos <chaos@example.com> 1700000000 +0000\n\nRelease\n";
        tags.add(new RawObject(OBJ_TAG, content.getBytes(US_ASCII)));
        return tags;
    }

    /** Returns the value of {@code refName} if it peels to {@code commitId}. */
    static String computeRefId(String refName, String commitId) {
        List<RawObject> tags = listObjects(refName, commitId);
        return tags.isEmpty() ? commitId : tags.getLast().id.name();
    }
}
