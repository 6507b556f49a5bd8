package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import dev.packtable.frontend.browse.Commit;
import dev.packtable.store.ObjectId;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A position in a listing that depends on commits alone. Its token names them, so later pages are unaffected when a
 * branch moves.
 */
record CommitPage(Commit commit, @Nullable ObjectId base, int skipCount) {
    private static final Pattern POSITION_SYNTAX =
            Pattern.compile("(\\p{XDigit}{40,}):([0-9]{1,9})(?::(\\p{XDigit}{40,}))?");

    /** {@code baseParameter} is the query parameter of the optional second commit. */
    static CommitPage parse(ApiCall call, BrowserPair browsers, String baseParameter) throws IOException {
        Matcher position = POSITION_SYNTAX.matcher(call.getPagePosition());
        boolean isFirstPage = call.getPagePosition().isEmpty();
        if (!isFirstPage && !position.matches()) {
            throw Page.createTokenError();
        }
        String base = isFirstPage
                ? call.exchange().getQueryParameter(baseParameter, "")
                : requireNonNullElse(position.group(3), "");
        return new CommitPage(
                browsers.source().resolveCommit(isFirstPage ? call.getRevision() : position.group(1)),
                base.isEmpty() ? null : browsers.target().resolveCommit(base).getId(),
                isFirstPage ? 0 : Integer.parseInt(position.group(2)));
    }

    /** Returns the token of the page that skips {@code nextSkipCount} items. */
    String formatToken(String nextSkipCount) {
        return Page.encodeToken(commit.getId().name() + ":" + nextSkipCount + (base == null ? "" : ":" + base.name()));
    }
}
