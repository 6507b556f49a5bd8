package dev.packtable.frontend.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.util.Base64URL;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs and verifies the query strings of the static packs of private repositories. Thread-safe. */
public final class PackUrlSigner {
    /** For whom a URL was signed. */
    public record Reader(String subject, String repositoryId) {}

    /** A clone's inline pack comes first, and may queue for 5 minutes. */
    public static final Duration LIFETIME = Duration.ofMinutes(30);

    /** Bounds the life of a URL from a front end whose clock is ahead. */
    private static final Duration MAX_REMAINING_LIFETIME = Duration.ofHours(1);

    private final SecretKeySpec key;

    public PackUrlSigner(String signingKey) {
        key = new SecretKeySpec(signingKey.getBytes(UTF_8), "HmacSHA256");
    }

    /** Returns a query, without the question mark, that lets anybody download one pack of one repository until {@code expiry}. */
    public String createQuery(Repository repository, String packName, String subject, Instant expiry) {
        String query = formatClaims(
                repository.getId(), Base64URL.encode(subject).toString(), Long.toString(expiry.getEpochSecond()));
        return query + "&signature=" + computeSignature(repository.getSettings().name(), packName, query);
    }

    /** Returns nothing if the request has no signature, and throws if that is wrong or has expired. */
    public Optional<Reader> verifyQuery(Exchange exchange, RepositoryName name, String packName) {
        String signature = exchange.getQueryParameter("signature", "");
        if (signature.isEmpty()) {
            return Optional.empty();
        }
        String repositoryId = exchange.getQueryParameter("id", "");
        String subject = exchange.getQueryParameter("subject", "");
        String expires = exchange.getQueryParameter("expires", "");
        String expected = computeSignature(name, packName, formatClaims(repositoryId, subject, expires));
        if (!MessageDigest.isEqual(signature.getBytes(UTF_8), expected.getBytes(UTF_8))) {
            throw new ProblemException(Problem.FORBIDDEN, "the signature of the URL is invalid");
        }
        Duration remaining = Duration.between(Instant.now(), Instant.ofEpochSecond(Long.parseLong(expires)));
        if (!remaining.isPositive() || remaining.compareTo(MAX_REMAINING_LIFETIME) > 0) {
            throw new ProblemException(Problem.FORBIDDEN, "the URL has expired; clone again");
        }
        return Optional.of(new Reader(new Base64URL(subject).decodeToString(), repositoryId));
    }

    private static String formatClaims(String repositoryId, String encodedSubject, String expires) {
        return "id=" + repositoryId + "&subject=" + encodedSubject + "&expires=" + expires;
    }

    /** The signed text of a token has no line feed, so neither kind of signature is valid as the other. */
    private String computeSignature(RepositoryName name, String packName, String claims) {
        try {
            Mac mac = Mac.getInstance(key.getAlgorithm());
            mac.init(key);
            String text = String.join("\n", "static-pack", name.value(), packName, claims);
            return HexFormat.of().formatHex(mac.doFinal(text.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks " + key.getAlgorithm(), e);
        }
    }
}
