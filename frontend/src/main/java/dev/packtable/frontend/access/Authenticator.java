package dev.packtable.frontend.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns the headers of an HTTP request into a {@link Grant}. Thread-safe. */
public final class Authenticator {
    private final byte[] adminToken;
    private final TokenSigner signer;
    private final TransferFence fence;

    public Authenticator(String adminToken, TokenSigner signer, TransferFence fence) {
        this.fence = fence;
        this.adminToken = adminToken.getBytes(UTF_8);
        this.signer = signer;
    }

    /** A write calls this again before each attempt to commit. It reads storage only for {@link TransferFence#HEADER}. */
    public Grant authenticateRequest(Exchange exchange) {
        Grant grant = authenticate(exchange.getHeader(HttpHeaderNames.AUTHORIZATION));
        exchange.getRequest().getUsage().setSubject(grant.subject());
        String expectedRecord = exchange.getHeader(TransferFence.HEADER);
        if (expectedRecord != null) {
            grant.requireClusterAdmin();
            fence.checkVersion(expectedRecord);
        }
        return grant.restrictToRepository(exchange.getHeader(Grant.REPOSITORY_ID_HEADER));
    }

    /** Returns {@link Grant#ANONYMOUS} if there is no header, and throws if there is a wrong one. */
    public Grant authenticate(@Nullable String authorization) {
        if (authorization == null) {
            return Grant.ANONYMOUS;
        }
        int schemeEnd = authorization.indexOf(' ') + 1;
        String credentials = authorization.substring(schemeEnd).strip();
        Optional<Grant> grant = switch (authorization.substring(0, schemeEnd).toLowerCase(Locale.ROOT)) {
            case "bearer " -> findGrant(credentials);
            case "basic " -> findBasicGrant(decodeBase64(credentials));
            default ->
                throw new ProblemException(Problem.UNAUTHORIZED, "the authorization scheme must be Bearer or Basic");
        };
        return grant.orElseThrow(
                () -> new ProblemException(Problem.UNAUTHORIZED, "the token is invalid or has expired"));
    }

    /** The token is the password, or the user name as in {@code https://TOKEN@host/} and {@code TOKEN:x-oauth-basic}. */
    private Optional<Grant> findBasicGrant(String userAndPassword) {
        int separatorIndex = userAndPassword.indexOf(':');
        return findGrant(userAndPassword.substring(separatorIndex + 1))
                .or(() -> findGrant(userAndPassword.substring(0, Math.max(0, separatorIndex))));
    }

    private Optional<Grant> findGrant(String token) {
        return MessageDigest.isEqual(token.getBytes(UTF_8), adminToken)
                ? Optional.of(Grant.CLUSTER_ADMIN)
                : signer.verifyToken(token);
    }

    private static String decodeBase64(String credentials) {
        try {
            return new String(Base64.getDecoder().decode(credentials), UTF_8);
        } catch (IllegalArgumentException e) {
            throw new ProblemException(Problem.UNAUTHORIZED, "the Basic credentials are not valid Base64");
        }
    }
}
