package dev.packtable.frontend.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.browse.FileLister;
import dev.packtable.frontend.browse.Grep;
import dev.packtable.frontend.browse.GrepPattern;
import dev.packtable.frontend.browse.ListingPage;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists and searches the files of one commit or tree. */
final class TreeEndpoints {
    /** A recursive listing is streamed, so its page size does not affect memory. */
    private static final int RECURSIVE_PAGE_SIZE = 100_000;

    private static final Pattern DIRECTORY_POSITION = Pattern.compile("[0-9]{1,9}");
    private static final Pattern FILE_POSITION = Pattern.compile("0[.0-9]*");
    private static final Pattern LINE_POSITION = Pattern.compile("0[.0-9]*(?::[0-9]{1,18})?");

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record MatchJson(
            String path,
            @Nullable String pathBase64,
            long lineNumber,
            String line,
            @Nullable String lineBase64) {
        static MatchJson from(Grep.Match match) {
            return new MatchJson(
                    Latin1Strings.toText(match.path()),
                    Latin1Strings.toBase64UnlessUtf8(match.path()),
                    match.lineNumber(),
                    Latin1Strings.toText(match.line()),
                    Latin1Strings.toBase64UnlessUtf8(match.line()));
        }
    }

    private final RepositoryAccess access;

    TreeEndpoints(RepositoryAccess access) {
        this.access = access;
    }

    void listTree(ApiCall call) throws IOException {
        if (call.getFlag("recursive") && call.getFlag("last_commit")) {
            throw new InvalidRequestException("last_commit cannot be combined with recursive");
        }
        RepositoryBrowser browser = BrowserPair.open(call, access, "").target();
        if (call.getFlag("recursive")) {
            call.permit().runWithCpuPermit(() -> sendFiles(call, browser));
        } else if (call.getFlag("last_commit")) {
            call.permit().runWithCpuPermit(() -> sendDirectory(call, browser));
        } else {
            sendDirectory(call, browser);
        }
    }

    void searchFiles(ApiCall call) throws IOException {
        RepositoryBrowser browser = BrowserPair.open(call, access, "").target();
        GrepPattern pattern = new GrepPattern(
                call.exchange().getQueryParameter("pattern", ""), call.getFlag("regex"), call.getFlag("ignore_case"));
        Grep grep = new Grep(browser, pattern, call.getPageSize());
        prepareWalk(call, browser);
        TreePage page = TreePage.parse(call, browser, LINE_POSITION);
        if (!ConditionalResponses.trySendNotModified(call, page.revisionId())) {
            page.sendItems(
                    call,
                    "matches",
                    grep.findMatches(page.root(), call.getPathFilter(), page.position()),
                    MatchJson::from);
        }
    }

    private static void prepareWalk(ApiCall call, RepositoryBrowser browser) {
        browser.setCpuLimiter(call::runWithCpuPermit);
        if (call.getPath().isEmpty()) {
            browser.loadMetadata();
        }
    }

    private static void sendFiles(ApiCall call, RepositoryBrowser browser) throws IOException {
        int pageSize = call.getPageSize(RECURSIVE_PAGE_SIZE, RECURSIVE_PAGE_SIZE);
        boolean needsSizes = call.getFlag("size");
        prepareWalk(call, browser);
        TreePage page = TreePage.parse(call, browser, FILE_POSITION);
        if (ConditionalResponses.trySendNotModified(call, page.revisionId())) {
            return;
        }
        FileLister lister = new FileLister(browser, page.root(), call.getPathFilter(), page.position());
        TreeListingWriter writer =
                new TreeListingWriter(call.exchange().openResponse("application/json"), /* hasPaths= */ true);
        String nextPosition = lister.visitFiles(
                pageSize,
                needsSizes,
                (path, nameStart, pathLength, entry) -> writer.writeEntry(
                        path, nameStart, pathLength, entry, needsSizes ? findSize(browser, entry) : null, null));
        writer.finishPage(page.formatToken(nextPosition));
    }

    private static void sendDirectory(ApiCall call, RepositoryBrowser browser) throws IOException {
        TreePage page = TreePage.parse(call, browser, DIRECTORY_POSITION);
        int pageSize = call.getPageSize();
        if (ConditionalResponses.trySendNotModified(call, page.revisionId())) {
            return;
        }
        ListingPage<Map.Entry<String, TreeEntry>> listing =
                browser.listDirectory(page.root(), call.getPath(), page.position(), pageSize);
        Map<String, ObjectId> lastCommits =
                call.getFlag("last_commit") ? findLastCommits(call, browser, page, listing) : Map.of();
        boolean needsSizes = call.getFlag("size");
        if (needsSizes) {
            browser.prefetchObjects(listing.items().stream()
                    .map(Map.Entry::getValue)
                    .filter(TreeEntry::isBlob)
                    .map(TreeEntry::id));
        }
        TreeListingWriter writer =
                new TreeListingWriter(call.exchange().openResponse("application/json"), /* hasPaths= */ false);
        for (Map.Entry<String, TreeEntry> item : listing.items()) {
            byte[] name = item.getKey().getBytes(ISO_8859_1);
            Long sizeBytes = needsSizes ? findSize(browser, item.getValue()) : null;
            writer.writeEntry(name, 0, name.length, item.getValue(), sizeBytes, lastCommits.get(item.getKey()));
        }
        writer.finishPage(page.formatToken(listing.nextPosition()));
    }

    private static @Nullable Long findSize(RepositoryBrowser browser, TreeEntry entry) {
        return entry.isBlob() ? browser.getObject(entry.id()).getSize() : null;
    }

    private static Map<String, ObjectId> findLastCommits(
            ApiCall call, RepositoryBrowser browser, TreePage page, ListingPage<Map.Entry<String, TreeEntry>> listing)
            throws IOException {
        Map<String, TreeEntry> entries = new LinkedHashMap<>();
        listing.items().forEach(entry -> entries.put(entry.getKey(), entry.getValue()));
        return browser.getHistory()
                .findLastCommits(browser.resolveCommit(page.revisionId().name()).getId(), call.getPath(), entries);
    }
}
