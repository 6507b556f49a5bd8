package dev.packtable.frontend.api;

import dev.packtable.frontend.browse.ListingPage;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A position in a listing of one commit or tree. Its token names that, so later pages are unaffected when a branch moves.
 *
 * @param position empty for the first page
 */
record TreePage(ObjectId revisionId, TreeEntry root, String position) {
    private static final Pattern TOKEN_SYNTAX = Pattern.compile("(\\p{XDigit}{40,}):(.+)");

    static TreePage parse(ApiCall call, RepositoryBrowser browser, Pattern positionSyntax) throws IOException {
        Matcher token = TOKEN_SYNTAX.matcher(call.getPagePosition());
        boolean isFirstPage = call.getPagePosition().isEmpty();
        if (!isFirstPage
                && !(token.matches() && positionSyntax.matcher(token.group(2)).matches())) {
            throw Page.createTokenError();
        }
        ObjectId revisionId = browser.resolveCommitOrTree(isFirstPage ? call.getRevision() : token.group(1));
        return new TreePage(revisionId, browser.readRoot(revisionId), isFirstPage ? "" : token.group(2));
    }

    <T> void sendItems(ApiCall call, String itemsField, ListingPage<T> listing, Function<T, Object> convertItem)
            throws IOException {
        call.sendJson(new Page<>(listing.items(), formatToken(listing.nextPosition())).toJson(itemsField, convertItem));
    }

    /** Returns null if {@code nextPosition} is null. */
    @Nullable
    String formatToken(@Nullable String nextPosition) {
        return nextPosition == null ? null : Page.encodeToken(revisionId.name() + ":" + nextPosition);
    }
}
