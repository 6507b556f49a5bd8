package dev.packtable.frontend.browse;

import dev.packtable.store.History;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits that one commit reaches. Unlike {@link History}, it also covers those of a pending push.
 *
 * @param pendingIds the commits that are not in the repository's commit graph yet
 * @param publishedTips the commits of the graph at which the rest of the history starts
 */
record Ancestry(RepositoryBrowser browser, Set<ObjectId> pendingIds, Set<ObjectId> publishedTips) {
    private static final int BYTES_PER_COMMIT = 100;

    static Ancestry read(RepositoryBrowser browser, ObjectId commitId) {
        Ancestry ancestry = new Ancestry(browser, new LinkedHashSet<>(), new LinkedHashSet<>());
        Deque<ObjectId> queue = new ArrayDeque<>(List.of(commitId));
        while (!queue.isEmpty()) {
            ObjectId id = queue.remove();
            if (!browser.getRepository().findReachable(List.of(id)).isEmpty()) {
                ancestry.publishedTips.add(id);
            } else if (ancestry.pendingIds.add(id)) {
                RequestMemory.reserveMemory(BYTES_PER_COMMIT);
                queue.addAll(new Commit(id, browser.getReader().readContent(browser.getObject(id))).getParentIds());
            }
        }
        return ancestry;
    }

    /** Returns the newest {@code limit} of {@code ids} among the pending commits, and as many below each published tip. */
    Stream<ObjectId> streamNewest(Set<ObjectId> ids, int limit) {
        return Stream.concat(
                        pendingIds.stream().filter(ids::contains).limit(limit),
                        publishedTips.stream()
                                .flatMap(tip -> browser.getHistory()
                                        .streamCommits(tip, null, "")
                                        .filter(ids::contains)
                                        .limit(limit)))
                .distinct();
    }

    /** Returns how many of these commits {@code ancestorId} does not reach. */
    int countCommitsSince(ObjectId ancestorId) {
        return pendingIds.contains(ancestorId)
                ? countCommits(null) - read(browser, ancestorId).countCommits(null)
                : countCommits(ancestorId);
    }

    private int countCommits(@Nullable ObjectId excludedId) {
        History history = browser.getHistory();
        if (excludedId != null && publishedTips.size() == 1) {
            return pendingIds.size()
                    + history.countCommits(publishedTips.iterator().next(), excludedId);
        }
        Set<ObjectId> ids = new HashSet<>(pendingIds);
        publishedTips.stream()
                .flatMap(tip -> history.streamCommits(tip, excludedId, ""))
                .forEach(id -> {
                    if (ids.add(id)) {
                        RequestMemory.reserveMemory(BYTES_PER_COMMIT);
                    }
                });
        return ids.size();
    }
}
