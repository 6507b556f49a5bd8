package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.jspecify.annotations.Nullable;

/**
 * A position in a listing that depends on commits alone. Its token names them, so later pages are unaffected when a
 * branch moves.
 */
record CommitPage(RevCommit commit, @Nullable ObjectId excluded, int skipCount) {
    private static final Pattern POSITION_SYNTAX =
            Pattern.compile("(\\p{XDigit}{40,}):([0-9]{1,9})(?::(\\p{XDigit}{40,}))?");

    @FunctionalInterface
    interface Listing {
        List<?> readItems(CommitPage page, int limit) throws IOException;
    }

    static void sendPage(ApiCall call, BrowserPair browsers, String itemsField, Listing listing) throws IOException {
        CommitPage page = parsePosition(call, browsers);
        int pageSize = call.getPageSize();
        if (!ConditionalResponses.trySendNotModified(
                call, page.commit, requireNonNullElse(page.excluded, ObjectId.zeroId()))) {
            String nextPosition = page.commit.name() + ":" + (page.skipCount + pageSize)
                    + (page.excluded == null ? "" : ":" + page.excluded.name());
            call.sendJson(Page.collect(listing.readItems(page, pageSize + 1).stream(), pageSize, _ -> nextPosition)
                    .toJson(itemsField, item -> item));
        }
    }

    private static CommitPage parsePosition(ApiCall call, BrowserPair browsers) throws IOException {
        Matcher position = POSITION_SYNTAX.matcher(call.getPagePosition());
        boolean isFirstPage = call.getPagePosition().isEmpty();
        if (!isFirstPage && !position.matches()) {
            throw Page.createTokenError();
        }
        String excluded = isFirstPage
                ? call.exchange().getQueryParameter("exclude", "")
                : requireNonNullElse(position.group(3), "");
        return new CommitPage(
                browsers.source().resolveCommit(isFirstPage ? call.getRevision() : position.group(1)),
                excluded.isEmpty() ? null : browsers.target().resolveCommit(excluded),
                isFirstPage ? 0 : Integer.parseInt(position.group(2)));
    }
}
