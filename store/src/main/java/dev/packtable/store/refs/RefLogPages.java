package dev.packtable.store.refs;

import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.RefLogArchive.Page;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Search;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.DataLossException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a ref log as a tree, whose root is its archive cell. A page of a positive level is an index, which lists pages
 * of the level below. So the cell has O(log n) entries, in descending levels.
 */
public final class RefLogPages {
    private RefLogPages() {}

    /** Returns the pages of records that end after {@code afterSequence}. It reads an index only when the stream reaches it. */
    static Stream<Page> streamRecordPages(ObjectLoader loader, RefLogArchive archive, long afterSequence) {
        return streamRecordPages(loader, archive, afterSequence, UnaryOperator.identity());
    }

    /** Like {@link #streamRecordPages}, the newest first. */
    static Stream<Page> streamRecordPagesReversed(ObjectLoader loader, RefLogArchive archive, long afterSequence) {
        return streamRecordPages(loader, archive, afterSequence, List::reversed);
    }

    private static Stream<Page> streamRecordPages(
            ObjectLoader loader, RefLogArchive archive, long afterSequence, UnaryOperator<List<Page>> order) {
        Deque<Page> pending = new ArrayDeque<>(order.apply(archive.getPagesList()));
        return Stream.generate(() -> takeRecordPage(loader, pending, afterSequence, order))
                .takeWhile(Objects::nonNull);
    }

    /** Returns all pages in order, each index before its own. It omits those that a lost index lists. */
    public static List<Page> listAll(ObjectLoader loader, RefLogArchive archive) {
        List<Page> pages = new ArrayList<>();
        archive.getPagesList().forEach(page -> visitReadable(loader, page, pages::add));
        return pages;
    }

    /** Returns an archive of {@code pages}, whose levels must descend. It stores the indexes that become due in {@code target}. */
    public static RefLogArchive createArchive(StoreServices services, PoolSnapshot target, List<Page> pages) {
        List<Page> roots = new ArrayList<>(pages);
        // With 1, each index would be due for the next level.
        int fanOut = 1 + services.runtime().getThreshold(Threshold.REF_LOG_INDEX_PAGE_COUNT);
        boolean canIndex = services.metadata().isEnabled(ClusterVersion.V4);
        for (int level = 0;
                canIndex && !roots.isEmpty() && level <= roots.getFirst().getLevel();
                level++) {
            int start = findLevel(roots, level);
            // The newest page of a level stays, since a small one of records is merged with the next.
            for (; findLevel(roots, level - 1) - start > fanOut; start++) {
                List<Page> children = roots.subList(start, start + fanOut);
                Page index = Page.newBuilder()
                        .setLevel(level + 1)
                        .setLastSequence(children.getLast().getLastSequence())
                        .setRecords(
                                services.writeValue(target, toArchive(children).toByteString()))
                        .build();
                children.clear();
                roots.add(start, index);
            }
        }
        return toArchive(roots);
    }

    /** Returns the index of the first page that has at most {@code level}. */
    private static int findLevel(List<Page> pages, int level) {
        return Search.findFirst(pages.size(), i -> pages.get(i).getLevel() <= level);
    }

    private static RefLogArchive toArchive(List<Page> pages) {
        return RefLogArchive.newBuilder().addAllPages(pages).build();
    }

    private static @Nullable Page takeRecordPage(
            ObjectLoader loader, Deque<Page> pending, long afterSequence, UnaryOperator<List<Page>> order) {
        while (!pending.isEmpty()) {
            Page page = pending.removeFirst();
            if (page.getLastSequence() <= afterSequence) {
                continue;
            }
            if (page.getLevel() == 0) {
                return page;
            }
            order.apply(readIndex(loader, page)).reversed().forEach(pending::addFirst);
        }
        return null;
    }

    private static void visitReadable(ObjectLoader loader, Page page, Consumer<Page> visitor) {
        visitor.accept(page);
        List<Page> children;
        try {
            children = page.getLevel() == 0 ? List.of() : readIndex(loader, page);
        } catch (DataLossException _) {
            return;
        }
        children.forEach(child -> visitReadable(loader, child, visitor));
    }

    private static List<Page> readIndex(ObjectLoader loader, Page index) {
        return Codecs.parseRecord(RefLogArchive.parser(), loader.readValue(index.getRecords()))
                .getPagesList();
    }
}
