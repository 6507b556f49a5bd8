package dev.packtable.frontend.browse;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.BulkReader;
import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestMemory;
import dev.packtable.store.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Computes one page of {@code git grep -nI}. It takes files in growing batches, drops those whose cached {@link NgramFilter}
 * rules out the pattern, and searches slices of the others in parallel. Serves one call.
 */
public final class Grep {
    private static final int FIRST_BATCH_FILE_COUNT = 256;
    private static final int MAX_BATCH_FILE_COUNT = 8_192;
    private static final int GROWTH_FACTOR = 4;
    private static final int SLICE_FILE_COUNT = 32;
    private static final int FILES_BEFORE_TIP_INDEX = 128;
    private static final int FILE_OVERHEAD_BYTES = 400;
    private static final int MATCH_OVERHEAD_BYTES = 100;

    /** A page ends with the match that reaches this size. */
    private static final long MAX_PAGE_BYTES = 1 << 20;

    /** A page ends with the file that reaches this size. */
    private static final long MAX_SEARCHED_BYTES = 4L << 30;

    /** {@code path} and {@code line} are byte strings. Lines are counted from 1. */
    public record Match(String path, long lineNumber, String line) {
        long getSizeBytes() {
            return (long) MATCH_OVERHEAD_BYTES + path.length() + line.length();
        }
    }

    private record FileMatch(TreeNode file, Match match) {}

    /** {@code hasFilter} tells whether the file's filter is cached. */
    private record Candidate(TreeNode file, boolean hasFilter) {}

    /** {@code resumePosition} is null if the search has covered all files of the slice. */
    private record SliceResult(
            List<FileMatch> matches, @Nullable String resumePosition) {}

    private final RepositoryBrowser browser;
    private final BulkReader bulkReader;
    private final GrepPattern pattern;
    private final int pageSize;
    private final AtomicInteger foundCount = new AtomicInteger();
    private final AtomicLong foundBytes = new AtomicLong();
    private final AtomicLong searchedBytes = new AtomicLong();
    private final List<Match> page = new ArrayList<>();
    private long pageBytes;

    public Grep(RepositoryBrowser browser, GrepPattern pattern, int pageSize) {
        this.browser = browser;
        this.pattern = pattern;
        this.pageSize = pageSize;
        bulkReader = browser.getBulkReader();
    }

    /** Searches the file or directory at {@code path}. {@code position} is empty, or that of the previous page. */
    public ListingPage<Match> findMatches(TreeEntry root, String path, String position) {
        // A position is that of a file, and then the number of its first line to search.
        String[] parts = position.split(":", -1);
        FileWalker walker =
                new FileWalker(browser, path, new TreeReader(browser.getReader()).findEntry(root, path), parts[0]);
        long firstLineNumber = parts.length > 1 ? Long.parseLong(parts[1]) : 1;
        TreeNode firstFile = null;
        for (int batchSize = FIRST_BATCH_FILE_COUNT;
                ;
                batchSize = Math.min(MAX_BATCH_FILE_COUNT, GROWTH_FACTOR * batchSize)) {
            List<TreeNode> files = walker.readFiles(batchSize, batchSize);
            firstFile = firstFile == null && !files.isEmpty() ? files.getFirst() : firstFile;
            RequestMemory.reserveMemory((long) FILE_OVERHEAD_BYTES * files.size());
            for (SliceResult slice : searchBatch(selectCandidates(files), firstFile, firstLineNumber)) {
                String nextPosition = addToPage(slice);
                if (nextPosition != null) {
                    return new ListingPage<>(page, nextPosition);
                }
            }
            RequestMemory.releaseMemory((long) FILE_OVERHEAD_BYTES * files.size());
            if (!walker.canContinue() || exceedsSearchLimit()) {
                return new ListingPage<>(page, walker.getPosition());
            }
        }
    }

    /** Like git, it skips symbolic links and submodules. */
    private List<Candidate> selectCandidates(List<TreeNode> files) {
        List<Candidate> candidates = new ArrayList<>();
        for (TreeNode file : files) {
            if (file.getEntry().isRegularFile()) {
                NgramFilter filter = bulkReader.findCached(
                        new NgramFilter.Key(file.getEntry().id()));
                if (filter == null || pattern.mightMatch(filter)) {
                    candidates.add(new Candidate(file, filter != null));
                }
            }
        }
        return candidates;
    }

    private List<SliceResult> searchBatch(
            List<Candidate> candidates, @Nullable TreeNode firstFile, long firstLineNumber) {
        if (candidates.size() >= FILES_BEFORE_TIP_INDEX) {
            bulkReader.loadTipTrees();
        }
        Map<ObjectId, GitObject> blobs = browser.getReader()
                .findObjects(candidates.stream()
                        .map(candidate -> candidate.file().getEntry().id())
                        .toList());
        SliceResult[] results = new SliceResult[Math.ceilDiv(candidates.size(), SLICE_FILE_COUNT)];
        browser.getWorkers().forEachIndex(results.length, index -> {
            int start = index * SLICE_FILE_COUNT;
            List<Candidate> slice = candidates.subList(start, Math.min(candidates.size(), start + SLICE_FILE_COUNT));
            // The slices before this one have started, so they have what fills the page.
            if (index > 0 && (isFull(foundCount.get(), foundBytes.get()) || exceedsSearchLimit())) {
                results[index] =
                        new SliceResult(List.of(), slice.getFirst().file().getPosition());
                return null;
            }
            return () -> results[index] = searchSlice(slice, blobs, firstFile, firstLineNumber);
        });
        return List.of(results);
    }

    @SuppressWarnings("ReferenceEquality") // firstFile is one node of this walk
    private SliceResult searchSlice(
            List<Candidate> slice, Map<ObjectId, GitObject> blobs, @Nullable TreeNode firstFile, long firstLineNumber) {
        List<FileMatch> matches = new ArrayList<>();
        AtomicLong sliceBytes = new AtomicLong();
        for (Candidate candidate : slice) {
            TreeNode file = candidate.file();
            if (exceedsSearchLimit() && candidate != slice.getFirst()) {
                return new SliceResult(matches, file.getPosition());
            }
            GitObject blob = requireNonNull(blobs.get(file.getEntry().id()), "a file's blob is missing; run verify");
            BlobSearch search = new BlobSearch(pattern, blob, /* buildsFilter= */ !candidate.hasFilter());
            boolean isComplete = search.forEachMatch(file == firstFile ? firstLineNumber : 1, (lineNumber, line) -> {
                Match match = new Match(file.getPath(), lineNumber, line);
                RequestMemory.reserveMemory(match.getSizeBytes());
                matches.add(new FileMatch(file, match));
                foundCount.incrementAndGet();
                foundBytes.addAndGet(match.getSizeBytes());
                return !isFull(matches.size(), sliceBytes.addAndGet(match.getSizeBytes()));
            });
            if (!isComplete) {
                return new SliceResult(
                        matches, formatPosition(file, matches.getLast().match().lineNumber() + 1));
            }
            searchedBytes.addAndGet(search.getReadBytes());
            search.getFilter()
                    .ifPresent(filter -> bulkReader.addToCache(
                            new NgramFilter.Key(file.getEntry().id()), filter));
        }
        return new SliceResult(matches, null);
    }

    private boolean exceedsSearchLimit() {
        return searchedBytes.get() >= MAX_SEARCHED_BYTES;
    }

    /** One match past {@code pageSize} shows that there is a next page. */
    private boolean isFull(int matchCount, long matchBytes) {
        return matchCount > pageSize || matchBytes >= MAX_PAGE_BYTES;
    }

    /** Returns the position of the next page, if this one has ended. */
    private @Nullable String addToPage(SliceResult slice) {
        for (FileMatch found : slice.matches()) {
            if (page.size() == pageSize || pageBytes >= MAX_PAGE_BYTES) {
                return formatPosition(found.file(), found.match().lineNumber());
            }
            page.add(found.match());
            pageBytes += found.match().getSizeBytes();
        }
        return slice.resumePosition();
    }

    private static String formatPosition(TreeNode file, long lineNumber) {
        return file.getPosition() + ":" + lineNumber;
    }
}
