package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.ArchiveFormat;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.TreeEntry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.jspecify.annotations.Nullable;

/** The read API: commits, log, trees, blobs, diffs and archives. */
final class BrowseEndpoints {

    private static final Pattern POSITION_SYNTAX = Pattern.compile("([0-9a-f]{40}):([0-9]{1,9})");

    record DiffJson(@Nullable String baseId, String commitId, boolean truncated, Iterator<FileChangeJson> files) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record TreeEntryJson(
            String name,
            @Nullable String nameBase64,
            String mode,
            String type,
            String id,
            @Nullable Long sizeBytes) {
        static TreeEntryJson from(String name, TreeEntry entry, @Nullable Long sizeBytes) {
            return new TreeEntryJson(
                    Latin1Strings.toText(name),
                    Latin1Strings.toBase64UnlessUtf8(name),
                    entry.formatMode(),
                    Constants.typeString(FileMode.fromBits(entry.mode()).getObjectType()),
                    entry.id().name(),
                    sizeBytes);
        }
    }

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
        RevCommit commit = browser.resolveCommit(getRevision(call));
        if (!ConditionalResponses.trySendNotModified(call, commit)) {
            call.sendJson(browser.describeCommit(commit));
        }
    }

    void listCommits(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        sendPage(call, browser, "commits", browser::listCommits);
    }

    void listTree(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        boolean includesSize = call.getFlag("size");
        sendPage(call, browser, "entries", (commit, skipCount, limit) -> {
            var entries = browser.listTree(commit, getPath(call), skipCount, limit);
            Predicate<TreeEntry> hasSize = entry -> includesSize && entry.isBlob();
            browser.prefetchObjects(
                    entries.stream().map(Map.Entry::getValue).filter(hasSize).map(TreeEntry::id));
            return entries.stream()
                    .map(entry -> TreeEntryJson.from(
                            entry.getKey(),
                            entry.getValue(),
                            hasSize.test(entry.getValue())
                                    ? browser.getObject(entry.getValue().id()).getSize()
                                    : null))
                    .toList();
        });
    }

    void getBlob(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        ObjectId id = browser.resolveBlob(browser.resolveCommit(getRevision(call)), getPath(call));
        ConditionalResponses.sendObject(call, id, browser.getObject(id));
    }

    void getObject(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        ObjectId id = browser.resolveId(call.exchange().getPathParameter("id"));
        ConditionalResponses.sendObject(call, id, browser.getObject(id));
    }

    void getDiff(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        RevCommit commit = browser.resolveCommit(getRevision(call));
        String baseRevision = call.exchange().getQueryParameter("base", "");
        ObjectId firstParent = commit.getParentCount() == 0 ? null : commit.getParent(0);
        ObjectId base = baseRevision.isEmpty() ? firstParent : browser.resolveCommit(baseRevision);
        if (!ConditionalResponses.trySendNotModified(call, commit, requireNonNullElse(base, ObjectId.zeroId()))) {
            RepositoryBrowser.Diff diff = browser.computeDiff(base, commit);
            call.sendJson(new DiffJson(
                    base == null ? null : base.name(),
                    commit.name(),
                    diff.isTruncated(),
                    diff.patches()
                            .map(patch -> FileChangeJson.from(patch, browser))
                            .iterator()));
        }
    }

    void getArchive(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        String extension = call.exchange().getQueryParameter("format", "tar.gz");
        ArchiveFormat format = ArchiveFormat.fromExtension(extension);
        RevCommit commit = browser.resolveCommit(getRevision(call));
        if (ConditionalResponses.trySendNotModified(call, commit)) {
            return;
        }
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
        if (ConditionalResponses.trySendNotModified(call, commit)) {
            return;
        }
        List<?> items = listing.readItems(commit, skipCount, pageSize + 1);
        call.sendJson(Page.collect(items.stream(), pageSize, _ -> commit.name() + ":" + (skipCount + pageSize))
                .toJson(itemsField, item -> item));
    }

    private RepositoryBrowser openBrowser(ApiCall call) {
        return new RepositoryBrowser(
                access.openReadable(call.grant(), call.getRepositoryName()), call.grant(), call.createBudget());
    }

    private static String getRevision(ApiCall call) {
        return call.exchange().getQueryParameter("revision", Constants.HEAD);
    }

    private static String getPath(ApiCall call) {
        return call.exchange().getQueryParameter("path", "");
    }
}
