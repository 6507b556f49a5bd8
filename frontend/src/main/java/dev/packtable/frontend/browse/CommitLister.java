package dev.packtable.frontend.browse;

import dev.packtable.store.ObjectId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Reads the commits of one page of a log. {@code author} is a byte string, which is empty to select every commit. */
public record CommitLister(RepositoryBrowser browser, String author) {
    private static final int MAX_BATCH_SIZE = 2_048;

    /** A position counts the commits of {@code ids} before it, by any author, so that a later page need not read them. */
    public ListingPage<CommitInfo> listCommits(Stream<ObjectId> ids, int position, int pageSize) throws IOException {
        Iterator<ObjectId> remaining = ids.skip(position).iterator();
        List<CommitInfo> commits = new ArrayList<>();
        LiteralSearch authorSearch = new LiteralSearch(author);
        int nextPosition = position;
        for (int batchSize = pageSize + 1; remaining.hasNext(); batchSize = Math.min(MAX_BATCH_SIZE, 2 * batchSize)) {
            List<ObjectId> batch = new ArrayList<>();
            while (batch.size() < batchSize && remaining.hasNext()) {
                batch.add(remaining.next());
            }
            browser.prefetchObjects(batch.stream());
            for (ObjectId id : batch) {
                if (author.isEmpty() || authorSearch.occursIn(readAuthor(id))) {
                    if (commits.size() == pageSize) {
                        return new ListingPage<>(commits, Integer.toString(nextPosition));
                    }
                    commits.add(browser.describeCommit(id));
                }
                nextPosition++;
            }
        }
        return new ListingPage<>(commits, null);
    }

    /** Returns {@code NAME <EMAIL>} as a byte string in UTF-8. The commit is not retained. */
    private String readAuthor(ObjectId id) {
        byte[] content = browser.getReader().readContent(browser.getObject(id));
        String line = CommitInfo.convertToUtf8(new Commit(id, content)).getAuthorLine();
        return line.substring(0, line.lastIndexOf('>') + 1);
    }
}
