package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.ArchiveFormat;
import dev.packtable.frontend.browse.ArchiveVersion;
import dev.packtable.frontend.browse.Blame;
import dev.packtable.frontend.browse.Commit;
import dev.packtable.frontend.browse.CommitDiff;
import dev.packtable.frontend.browse.CommitInfo;
import dev.packtable.frontend.browse.CommitLister;
import dev.packtable.frontend.browse.ListingPage;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.store.History;
import dev.packtable.store.ObjectId;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** The read API: commits, logs, comparisons, objects, diffs, blame and archives. */
final class BrowseEndpoints {
    private static final int MAX_DIFF_PATH_COUNT = 10_000;
    private static final int MAX_PAGED_DIFF_PATH_COUNT = 100_000;

    record ComparisonJson(@Nullable String mergeBaseId, int aheadCount, int behindCount) {}

    record DiffJson(
            @Nullable String baseId,
            String commitId,
            boolean truncated,
            Iterator<FileChangeJson> files,
            DiffToken nextPageToken) {}

    /** The token is known only once the page's files have been written. */
    record DiffToken(CommitPage page, CommitDiff.Patches patches) {
        @JsonValue
        @Nullable
        String formatToken() {
            OptionalInt index = patches.getNextIndex();
            return index.isPresent() ? page.formatToken(Integer.toString(index.getAsInt())) : null;
        }
    }

    record BlameJson(
            List<Blame.Range> ranges,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<CommitInfo> commits) {}

    private final RepositoryAccess access;

    BrowseEndpoints(RepositoryAccess access) {
        this.access = access;
    }

    void getCommit(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        ObjectId commit = browser.resolveCommit(call.getRevision()).getId();
        if (!ConditionalResponses.trySendNotModified(call, commit)) {
            call.sendJson(browser.describeCommit(commit));
        }
    }

    void listCommits(ApiCall call) throws IOException {
        BrowserPair browsers = openBrowsers(call);
        CommitPage page = CommitPage.parse(call, browsers, "exclude");
        int pageSize = call.getPageSize();
        // Commit dates are whole seconds.
        long since = call.findTime("since")
                .map(time -> time.minusNanos(1).getEpochSecond() + 1)
                .orElse(Long.MIN_VALUE);
        long until = call.findTime("until").map(Instant::getEpochSecond).orElse(Long.MAX_VALUE);
        if (!ConditionalResponses.trySendNotModified(
                call, page.commit().getId(), requireNonNullElse(page.base(), ObjectId.zeroId()))) {
            Stream<ObjectId> ids = browsers.combined()
                    .getHistory()
                    .streamCommits(page.commit().getId(), page.base(), call.getPathFilter(), since, until);
            ListingPage<CommitInfo> commits = new CommitLister(
                            browsers.combined(), call.exchange().getQueryParameter("author", ""))
                    .listCommits(ids, page.skipCount(), pageSize);
            String position = commits.nextPosition();
            call.sendJson(new Page<>(commits.items(), position == null ? null : page.formatToken(position))
                    .toJson("commits", commit -> commit));
        }
    }

    void compareCommits(ApiCall call) throws IOException {
        BrowserPair browsers = openBrowsers(call);
        ObjectId base = browsers.target()
                .resolveCommit(call.exchange().getQueryParameter("base", Constants.HEAD))
                .getId();
        ObjectId commit = browsers.source().resolveCommit(call.getRevision()).getId();
        if (!ConditionalResponses.trySendNotModified(call, commit, base)) {
            History history = browsers.combined().getHistory();
            List<ObjectId> mergeBases = history.findMergeBases(commit, List.of(base));
            call.sendJson(new ComparisonJson(
                    mergeBases.isEmpty() ? null : mergeBases.getFirst().name(),
                    history.countCommits(commit, base),
                    history.countCommits(base, commit)));
        }
    }

    void getBlame(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        ObjectId commit = browser.resolveCommit(call.getRevision()).getId();
        boolean needsCommits = call.getFlag("commit");
        if (!ConditionalResponses.trySendNotModified(call, commit)) {
            List<Blame.Range> ranges = new Blame(browser).computeRanges(commit, call.getPath());
            call.sendJson(new BlameJson(ranges, needsCommits ? describeCommits(browser, ranges) : null));
        }
    }

    void getBlob(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        ObjectId id = browser.resolveBlob(browser.resolveCommitOrTree(call.getRevision()), call.getPath());
        ConditionalResponses.sendObject(call, id, browser.getObject(id));
    }

    void getObject(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        ObjectId id = browser.resolveId(call.exchange().getPathParameter("id"));
        ConditionalResponses.sendObject(call, id, browser.getObject(id));
    }

    void getDiff(ApiCall call) throws IOException {
        BrowserPair browsers = openBrowsers(call);
        browsers.combined().setCpuLimiter(call::runWithCpuPermit);
        if (!call.exchange().getQueryParameter("base", "").isEmpty()) {
            // The diff of one commit is mostly small, and then reads less with parts of the segment headers.
            browsers.target().loadMetadata();
        }
        CommitPage page = CommitPage.parse(call, browsers, "base");
        ObjectId commit = page.commit().getId();
        List<ObjectId> parentIds = page.commit().getParentIds();
        ObjectId base = page.base() != null || parentIds.isEmpty() ? page.base() : parentIds.getFirst();
        boolean isPaged = !call.exchange().getQueryParameter("page_size", "").isEmpty()
                || !call.getPagePosition().isEmpty();
        int fileCount = isPaged ? call.getPageSize() : MAX_DIFF_PATH_COUNT;
        CommitDiff.Options options = new CommitDiff.Options(
                call.getPathFilter(),
                isPaged ? MAX_PAGED_DIFF_PATH_COUNT : MAX_DIFF_PATH_COUNT,
                page.skipCount(),
                fileCount,
                call.getFlag("ignore_whitespace"),
                call.getFlag("patch", /* defaultValue= */ true));
        if (!ConditionalResponses.trySendNotModified(call, commit, requireNonNullElse(base, ObjectId.zeroId()))) {
            CommitDiff diff = new CommitDiff(browsers.combined(), base, commit, options);
            CommitDiff.Patches patches = diff.readPatches();
            Iterator<FileChangeJson> files = Stream.generate(() -> patches)
                    .takeWhile(Iterator::hasNext)
                    .map(remaining -> FileChangeJson.from(remaining.next(), options.needsText(), browsers.combined()))
                    .iterator();
            call.sendJson(new DiffJson(
                    base == null ? null : base.name(),
                    commit.name(),
                    diff.isTruncated(),
                    files,
                    new DiffToken(page, patches)));
        }
    }

    void getArchive(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        String extension = call.exchange().getQueryParameter("format", "tar.gz");
        ArchiveFormat format = ArchiveFormat.fromExtension(extension);
        Commit commit = browser.resolveCommit(call.getRevision());
        if (ConditionalResponses.trySendNotModified(call, ArchiveVersion.compute(browser, commit))) {
            return;
        }
        call.acquireSlot(Workload.DOWNLOAD);
        String directoryName = call.getRepositoryName().getLastLevel() + "-"
                + commit.getId().abbreviate(12).name();
        call.exchange()
                .setHeader(
                        HttpHeaderNames.CONTENT_DISPOSITION,
                        "attachment; filename=\"" + directoryName + "." + extension + "\"");
        OutputStream response = call.exchange().openResponse(format.getMediaType());
        if (call.exchange().getMethod().equals(HttpMethod.HEAD)) {
            // The body is discarded, so it has no backpressure. One flushed byte avoids a Content-Length of 0.
            response.write(0);
            response.flush();
        } else {
            browser.writeArchive(commit, format, directoryName, response);
        }
    }

    private static List<CommitInfo> describeCommits(RepositoryBrowser browser, List<Blame.Range> ranges)
            throws IOException {
        List<ObjectId> ids = ranges.stream()
                .map(Blame.Range::commitId)
                .distinct()
                .map(ObjectId::fromString)
                .toList();
        browser.prefetchObjects(ids.stream());
        List<CommitInfo> commits = new ArrayList<>();
        for (ObjectId id : ids) {
            commits.add(browser.describeCommit(id));
        }
        return commits;
    }

    private BrowserPair openBrowsers(ApiCall call) {
        return BrowserPair.open(call, access, call.exchange().getQueryParameter("source", ""));
    }

    private RepositoryBrowser openBrowser(ApiCall call) {
        return openBrowsers(call).target();
    }
}
