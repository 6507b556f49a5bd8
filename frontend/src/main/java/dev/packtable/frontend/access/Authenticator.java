package dev.packtable.frontend.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Turns an HTTP {@code Authorization} header into a {@link Grant}, without reading storage. Thread-safe. */
public final class Authenticator {
    private final byte[] adminToken;
    private final TokenSigner signer;

    public Authenticator(String adminToken, TokenSigner signer) {
        this.adminToken = adminToken.getBytes(UTF_8);
        this.signer = signer;
    }

    /** Returns {@link Grant#ANONYMOUS} if there is no header, and throws if there is a wrong one. */
    public Grant authenticate(@Nullable String authorization) {
        if (authorization == null) {
            return Grant.ANONYMOUS;
        }
        String token = extractToken(authorization);
        return MessageDigest.isEqual(token.getBytes(UTF_8), adminToken)
                ? Grant.CLUSTER_ADMIN
                : signer.verifyToken(token);
    }

    private static String extractToken(String authorization) {
        int schemeEnd = authorization.indexOf(' ') + 1;
        String credentials = authorization.substring(schemeEnd).strip();
        return switch (authorization.substring(0, schemeEnd).toLowerCase(Locale.ROOT)) {
            case "bearer " -> credentials;
            case "basic " -> extractPassword(credentials);
            default ->
                throw new ProblemException(Problem.UNAUTHORIZED, "the authorization scheme must be Bearer or Basic");
        };
    }

    private static String extractPassword(String credentials) {
        try {
            String userAndPassword = new String(Base64.getDecoder().decode(credentials), UTF_8);
            return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
        } catch (IllegalArgumentException e) {
            throw new ProblemException(Problem.UNAUTHORIZED, "the Basic credentials are not valid Base64");
        }
    }
}
