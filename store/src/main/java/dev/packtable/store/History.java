package dev.packtable.store;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one request's questions about history from the commit graph. Not thread-safe. Paths are byte strings, and the
 * root's is empty. A commit that the repository does not reach is an {@link InvalidRequestException}.
 */
public interface History {
    /** What a commit has at some path. */
    record Version(ObjectId commitId, TreeEntry entry) {}

    /**
     * A commit that differs from each of its parents at some path.
     *
     * @param generation higher than that of every ancestor
     */
    record Change(Version version, int generation, List<Version> parents) {}

    /** Returns the best common ancestors of {@code commit} and a merge of {@code others}, newest first. */
    List<ObjectId> findMergeBases(ObjectId commit, List<ObjectId> others);

    /** Returns the result of {@code git rev-list --count EXCLUDED..TIP}. */
    int countCommits(ObjectId tip, ObjectId excluded);

    /** Returns the commits of {@code git log EXCLUDED..TIP -- PATH}, lazily. An empty path selects every commit. */
    default Stream<ObjectId> streamCommits(ObjectId tip, @Nullable ObjectId excluded, String path) {
        return streamCommits(tip, excluded, path, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /** The same with {@code --since} and {@code --until}, which are inclusive and in epoch seconds. */
    Stream<ObjectId> streamCommits(ObjectId tip, @Nullable ObjectId excluded, String path, long since, long until);

    /** Like {@link #streamCommits}, but follows every parent of a merge, as {@code --full-history} does. */
    Stream<ObjectId> streamFullHistory(ObjectId tip, ObjectId excluded, String path);

    /** Announces a blame: the caller will read each version that {@link #findLastChange} finds. The newest start to load. */
    void prefetchVersions(ObjectId tip, String path);

    /** Returns the commit of {@code git log -1 TIP -- PATH}, for a path that {@code tip} has. */
    Change findLastChange(ObjectId tip, String path);

    /** Like {@link #findLastChange} for several entries of one directory, in one walk. Both maps are by name. */
    Map<String, ObjectId> findLastCommits(ObjectId tip, String directory, Map<String, TreeEntry> entries);

    /** Returns the first {@code limit} refs that start with {@code prefix} and follow {@code after} in {@link DatedRef#NEWEST_FIRST}. */
    List<DatedRef> listRefsByDate(String prefix, boolean includesHidden, @Nullable DatedRef after, int limit);

    /** Returns the reachable objects whose ID starts with {@code prefix}, each with its type. */
    Map<ObjectId, Integer> findByPrefix(AbbreviatedObjectId prefix);

    /** Like {@link #findByPrefix}, among the objects that the repository's own refs reach, without the hidden ones. */
    Map<ObjectId, Integer> findVisibleByPrefix(AbbreviatedObjectId prefix);

    /** Returns a prefix that no other reachable object has, of at least the length that git would choose. */
    String abbreviateId(ObjectId id);
}
