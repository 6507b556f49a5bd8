package dev.packtable.frontend.access;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The forge's endpoints that a front end calls.
 *
 * @param preReceiveUrl must approve each ref update
 * @param lfsUrl the base of the Git LFS server's URLs
 * @param sshAuthorizationUrl decides what an SSH key may do in a repository, instead of the key's stored grant
 */
public record ForgeUrls(
        @Nullable URI preReceiveUrl,
        @Nullable URI lfsUrl,
        @Nullable URI sshAuthorizationUrl) {
    public ForgeUrls {
        checkUrl(preReceiveUrl, "the pre-receive URL");
        checkBaseUrl(lfsUrl, "the LFS URL");
        checkUrl(sshAuthorizationUrl, "the SSH authorization URL");
    }

    /** Throws unless {@code url} is null, or can be given to clients with a path appended. */
    public static void checkBaseUrl(@Nullable URI url, String description) {
        checkUrl(url, description);
        if (url != null && (url.getUserInfo() != null || url.getQuery() != null || url.getFragment() != null)) {
            throw new IllegalArgumentException(description + " must have no credentials, query or fragment");
        }
    }

    private static void checkUrl(@Nullable URI url, String description) {
        if (url != null
                && (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?"))) {
            throw new IllegalArgumentException(description + " must be an absolute http or https URL");
        }
    }
}
