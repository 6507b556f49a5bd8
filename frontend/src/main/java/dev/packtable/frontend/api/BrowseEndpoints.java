package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.ArchiveFormat;
import dev.packtable.frontend.browse.ArchiveVersion;
import dev.packtable.frontend.browse.Blame;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.request.IoTask;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.History;
import dev.packtable.store.TreeEntry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.jspecify.annotations.Nullable;

/** The read API: commits, logs, comparisons, trees, objects, diffs, blame and archives. */
final class BrowseEndpoints {

    record ComparisonJson(@Nullable String mergeBaseId, int aheadCount, int behindCount) {}

    record DiffJson(@Nullable String baseId, String commitId, boolean truncated, Iterator<FileChangeJson> files) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record TreeEntryJson(
            String name,
            @Nullable String nameBase64,
            String mode,
            String type,
            String id,
            @Nullable Long sizeBytes,
            @Nullable String lastCommitId) {}

    private final RepositoryAccess access;

    BrowseEndpoints(RepositoryAccess access) {
        this.access = access;
    }

    void getCommit(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        RevCommit commit = browser.resolveCommit(call.getRevision());
        if (!ConditionalResponses.trySendNotModified(call, commit)) {
            call.sendJson(browser.describeCommit(commit));
        }
    }

    void listCommits(ApiCall call) throws IOException {
        BrowserPair browsers = openBrowsers(call);
        String path = getPath(call).replaceFirst("/$", "");
        CommitPage.sendPage(
                call,
                browsers,
                "commits",
                (page, limit) ->
                        browsers.combined().listCommits(page.commit(), page.excluded(), path, page.skipCount(), limit));
    }

    void compareCommits(ApiCall call) throws IOException {
        BrowserPair browsers = openBrowsers(call);
        RevCommit base = browsers.target().resolveCommit(call.exchange().getQueryParameter("base", Constants.HEAD));
        RevCommit commit = browsers.source().resolveCommit(call.getRevision());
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
        RevCommit commit = browser.resolveCommit(call.getRevision());
        if (!ConditionalResponses.trySendNotModified(call, commit)) {
            call.sendJson(Map.of("ranges", new Blame(browser).computeRanges(commit, getPath(call))));
        }
    }

    void listTree(ApiCall call) throws IOException {
        BrowserPair browsers = openBrowsers(call);
        IoTask task = () -> CommitPage.sendPage(
                call, browsers, "entries", (page, limit) -> readEntries(call, browsers.target(), page, limit));
        if (call.getFlag("last_commit")) {
            call.permit().runWithCpuPermit(task);
        } else {
            task.run();
        }
    }

    void getBlob(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        ObjectId id = browser.resolveBlob(browser.resolveCommit(call.getRevision()), getPath(call));
        ConditionalResponses.sendObject(call, id, browser.getObject(id));
    }

    void getObject(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        ObjectId id = browser.resolveId(call.exchange().getPathParameter("id"));
        ConditionalResponses.sendObject(call, id, browser.getObject(id));
    }

    void getDiff(ApiCall call) throws IOException {
        BrowserPair browsers = openBrowsers(call);
        RevCommit commit = browsers.source().resolveCommit(call.getRevision());
        String baseRevision = call.exchange().getQueryParameter("base", "");
        ObjectId firstParent = commit.getParentCount() == 0 ? null : commit.getParent(0);
        ObjectId base = baseRevision.isEmpty() ? firstParent : browsers.target().resolveCommit(baseRevision);
        if (!ConditionalResponses.trySendNotModified(call, commit, requireNonNullElse(base, ObjectId.zeroId()))) {
            RepositoryBrowser.Diff diff = browsers.combined().computeDiff(base, commit);
            call.sendJson(new DiffJson(
                    base == null ? null : base.name(),
                    commit.name(),
                    diff.isTruncated(),
                    diff.patches()
                            .map(patch -> FileChangeJson.from(patch, browsers.combined()))
                            .iterator()));
        }
    }

    void getArchive(ApiCall call) throws IOException {
        RepositoryBrowser browser = openBrowser(call);
        String extension = call.exchange().getQueryParameter("format", "tar.gz");
        ArchiveFormat format = ArchiveFormat.fromExtension(extension);
        RevCommit commit = browser.resolveCommit(call.getRevision());
        if (ConditionalResponses.trySendNotModified(call, ArchiveVersion.compute(browser, commit))) {
            return;
        }
        call.acquireSlot(Workload.DOWNLOAD);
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

    private static List<TreeEntryJson> readEntries(
            ApiCall call, RepositoryBrowser browser, CommitPage page, int limit) {
        Map<String, TreeEntry> entries = new LinkedHashMap<>();
        browser.listTree(page.commit(), getPath(call), page.skipCount(), limit)
                .forEach(entry -> entries.put(entry.getKey(), entry.getValue()));
        Map<String, ObjectId> lastCommits = call.getFlag("last_commit")
                ? browser.getHistory().findLastCommits(page.commit(), getPath(call), entries)
                : Map.of();
        Predicate<TreeEntry> hasSize = call.getFlag("size") ? TreeEntry::isBlob : _ -> false;
        browser.prefetchObjects(entries.values().stream().filter(hasSize).map(TreeEntry::id));
        List<TreeEntryJson> items = new ArrayList<>();
        entries.forEach((name, entry) -> items.add(new TreeEntryJson(
                Latin1Strings.toText(name),
                Latin1Strings.toBase64UnlessUtf8(name),
                entry.formatMode(),
                Constants.typeString(FileMode.fromBits(entry.mode()).getObjectType()),
                entry.id().name(),
                hasSize.test(entry) ? browser.getObject(entry.id()).getSize() : null,
                lastCommits.containsKey(name) ? lastCommits.get(name).name() : null)));
        return items;
    }

    private BrowserPair openBrowsers(ApiCall call) {
        return BrowserPair.open(call, access, call.exchange().getQueryParameter("source", ""));
    }

    private RepositoryBrowser openBrowser(ApiCall call) {
        return openBrowsers(call).target();
    }

    private static String getPath(ApiCall call) {
        return call.exchange().getQueryParameter("path", "");
    }
}
