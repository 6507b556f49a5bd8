package dev.packtable.frontend.api;

import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.ArchiveFormat;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.browse.TreeDiff;
import dev.packtable.store.GitObject;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.jspecify.annotations.Nullable;

/** The read API: commits, log, trees, blobs, diffs and archives. */
final class BrowseEndpoints {
    private static final long MAX_SMALL_BLOB_BYTES = 4 << 20;
    private static final Pattern POSITION_SYNTAX = Pattern.compile("([0-9a-f]{40}):([0-9]{1,9})");

    record DiffJson(@Nullable String baseId, String commitId, boolean truncated, Iterator<TreeDiff.FileChange> files) {}

    /** Reads a part of a listing that depends on one commit alone. */
    @FunctionalInterface
    private interface Listing {
        List<?> readItems(RevCommit commit, int skipCount, int limit) throws IOException;
    }

    private final RepositoryAccess access;

    BrowseEndpoints(RepositoryAccess access) {
        this.access = access;
    }

    void getCommit(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        call.sendJson(browser.describeCommit(browser.resolveCommit(getRevision(call))));
    }

    void listCommits(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        sendPage(call, browser, "commits", browser::listCommits);
    }

    void listTree(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        sendPage(
                call,
                browser,
                "entries",
                (commit, skipCount, limit) -> browser.listTree(commit, getPath(call), skipCount, limit));
    }

    void getBlob(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        GitObject blob = browser.getBlob(browser.resolveCommit(getRevision(call)), getPath(call));
        if (blob.getSize() > MAX_SMALL_BLOB_BYTES) {
            call.permit().acquireSlot(Workload.LARGE);
        }
        call.exchange().setHeader(HttpHeaderNames.CONTENT_LENGTH, blob.getSize());
        try (InputStream content = blob.openStream()) {
            content.transferTo(call.exchange().openResponse("application/octet-stream"));
        }
    }

    void getDiff(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        RevCommit commit = browser.resolveCommit(getRevision(call));
        String baseRevision = call.exchange().getQueryParameter("base", "");
        ObjectId firstParent = commit.getParentCount() == 0 ? null : commit.getParent(0);
        ObjectId base = baseRevision.isEmpty() ? firstParent : browser.resolveCommit(baseRevision);
        TreeDiff diff = browser.computeDiff(base, commit);
        call.sendJson(new DiffJson(
                base == null ? null : base.name(), commit.name(), diff.isTruncated(), diff.iterateFiles()));
    }

    void getArchive(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        String extension = call.exchange().getQueryParameter("format", "tar.gz");
        ArchiveFormat format = ArchiveFormat.fromExtension(extension);
        RevCommit commit = browser.resolveCommit(getRevision(call));
        call.permit().acquireSlot(Workload.LARGE);
        String directoryName = call.getRepositoryName().getLastLevel() + "-"
                + commit.abbreviate(12).name();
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

    /** The page token names the commit, so that later pages are unaffected when the branch moves. */
    private static void sendPage(ApiCall call, RepositoryBrowser browser, String itemsField, Listing listing)
            throws IOException {
        Matcher position = POSITION_SYNTAX.matcher(call.getPagePosition());
        boolean isFirstPage = call.getPagePosition().isEmpty();
        if (!isFirstPage && !position.matches()) {
            throw Page.createTokenError();
        }
        RevCommit commit = browser.resolveCommit(isFirstPage ? getRevision(call) : position.group(1));
        int skipCount = isFirstPage ? 0 : Integer.parseInt(position.group(2));
        int pageSize = call.getPageSize();
        List<?> items = listing.readItems(commit, skipCount, pageSize + 1);
        call.sendJson(Page.collect(items.stream(), pageSize, _ -> commit.name() + ":" + (skipCount + pageSize))
                .toJson(itemsField, item -> item));
    }

    private RepositoryBrowser openBrowser(ApiCall call) {
        return new RepositoryBrowser(
                access.openReadable(call.grant(), call.getRepositoryName()),
                call.grant(),
                call.permit()::reserveMemory);
    }

    private static String getRevision(ApiCall call) {
        return call.exchange().getQueryParameter("revision", Constants.HEAD);
    }

    private static String getPath(ApiCall call) {
        return call.exchange().getQueryParameter("path", "");
    }
}
