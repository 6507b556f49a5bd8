package dev.packtable.frontend.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.proc.SingleKeyJWSKeySelector;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.ExpiredJWTException;
import dev.packtable.store.GrantIssuance;
import dev.packtable.store.InvalidRequestException;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Creates and verifies tokens: JWTs, signed with HS256, that carry a {@link Grant} and expire. Thread-safe. */
public final class TokenSigner {
    private static final int MIN_KEY_BYTES = 32;
    /** As a Basic password, a token of this length still fits the limit on HTTP headers. */
    private static final int MAX_TOKEN_LENGTH = 8_192;

    /** How far {@code nbf} may be ahead of this clock. {@code exp} is exact. */
    private static final int MAX_CLOCK_SKEW_SECONDS = 60;

    private static final int FINGERPRINT_LENGTH = 16;
    private static final String AUDIENCE = "packtable";
    private static final String QUARANTINE_CLAIM = "quarantine_id";

    /** No quarantine has this ID, since an ID starts with its creation time. */
    private static final String CLOSED_QUARANTINE_ID = "0".repeat(32);

    /** One git command presents its token at least four times. The cache holds this many characters: about 6,000 tokens. */
    private static final int MAX_CACHED_TOKEN_LENGTH = 2 << 20;

    /** Compares in constant time, so a lookup reveals nothing of a cached signature. */
    private record TokenKey(String token) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof TokenKey(String otherToken)
                    && MessageDigest.isEqual(token.getBytes(UTF_8), otherToken.getBytes(UTF_8));
        }

        @Override
        public int hashCode() {
            return token.hashCode();
        }
    }

    private record VerifiedToken(Grant grant, Instant expiry) {}

    private final Cache<TokenKey, VerifiedToken> verifiedTokens = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_TOKEN_LENGTH)
            .<TokenKey, VerifiedToken>weigher((cacheKey, _) -> cacheKey.token().length())
            .executor(Runnable::run)
            .build();

    private final SecretKeySpec key;
    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

    public TokenSigner(String signingKey) {
        byte[] keyBytes = signingKey.getBytes(UTF_8);
        if (keyBytes.length < MIN_KEY_BYTES) {
            throw new IllegalArgumentException("the token signing key must have at least " + MIN_KEY_BYTES + " bytes");
        }
        key = new SecretKeySpec(keyBytes, "HmacSHA256");
        var claimsVerifier = new DefaultJWTClaimsVerifier<SecurityContext>(AUDIENCE, null, Set.of("sub", "exp"));
        claimsVerifier.setMaxClockSkew(MAX_CLOCK_SKEW_SECONDS);
        processor.setJWSKeySelector(new SingleKeyJWSKeySelector<>(JWSAlgorithm.HS256, key));
        processor.setJWTClaimsSetVerifier(claimsVerifier);
    }

    public String createToken(Grant grant, Duration lifetime) {
        return signClaims(startClaims(grant.subject(), ScopeClaims.formatScopes(grant.scopes()), lifetime)
                .audience(AUDIENCE)
                .claim(
                        "iat",
                        !grant.listExactNames().isEmpty()
                                ? BigDecimal.valueOf(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), 6)
                                : null)
                .claim(QUARANTINE_CLAIM, grant.quarantineId())
                .build());
    }

    /** Returns a token for the forge's LFS server. Its audience differs, so no front end accepts it. */
    String createLfsToken(String subject, Scope scope, String repositoryId, Duration lifetime) {
        return signClaims(startClaims(subject, ScopeClaims.formatScope(scope), lifetime)
                .audience("packtable-lfs")
                .claim("repository_id", repositoryId)
                .build());
    }

    private static JWTClaimsSet.Builder startClaims(
            String subject, Map<String, Object> scopeClaims, Duration lifetime) {
        JWTClaimsSet.Builder claims = new JWTClaimsSet.Builder()
                .subject(subject)
                .expirationTime(Date.from(Instant.now().plus(lifetime)));
        scopeClaims.forEach(claims::claim);
        return claims;
    }

    private String signClaims(JWTClaimsSet claims) {
        SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
        try {
            jwt.sign(new MACSigner(key));
        } catch (JOSEException e) {
            throw new IllegalStateException("cannot sign a token", e);
        }
        String token = jwt.serialize();
        if (token.length() > MAX_TOKEN_LENGTH) {
            throw new InvalidRequestException(
                    "the token exceeds " + MAX_TOKEN_LENGTH + " characters; use fewer patterns");
        }
        return token;
    }

    /**
     * Returns nothing if {@code token} is malformed, wrongly signed, expired or not yet valid. An expired object token is
     * answered like one whose callback has ended.
     */
    Optional<Grant> verifyToken(String token) {
        VerifiedToken cached = verifiedTokens.getIfPresent(new TokenKey(token));
        return cached != null && cached.expiry().isAfter(Instant.now())
                ? Optional.of(cached.grant())
                : parseToken(token);
    }

    private Optional<Grant> parseToken(String token) {
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            boolean isExpired = verifyAndCheckExpiry(jwt);
            JWTClaimsSet claims = jwt.getJWTClaimsSet();
            Map<String, Object> payload = jwt.getPayload().toJSONObject();
            if (!payload.entrySet().stream().allMatch(TokenSigner::hasValidType)) {
                return Optional.empty();
            }
            if (isExpired) {
                return payload.containsKey(QUARANTINE_CLAIM)
                        ? Optional.of(new Grant(claims.getSubject(), Permission.READ, List.of(), CLOSED_QUARANTINE_ID))
                        : Optional.empty();
            }
            Grant grant = new Grant(
                    claims.getSubject(),
                    ScopeClaims.parseScopes(payload),
                    claims.getStringClaim(QUARANTINE_CLAIM),
                    /* excludesPublic= */ false,
                    null);
            Grant boundGrant = grant.bindNames(
                    payload.get("iat") instanceof Number seconds
                            ? new GrantIssuance(grant.subject(), toEpochMicros(seconds.doubleValue()))
                            : GrantIssuance.withoutTime(computeFingerprint(jwt)));
            verifiedTokens.put(
                    new TokenKey(token),
                    new VerifiedToken(boundGrant, claims.getExpirationTime().toInstant()));
            return Optional.of(boundGrant);
        } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
            return Optional.empty();
        }
    }

    /** Returns whether {@code jwt} has expired. Nimbus checks that after the signature, the audience and the required claims. */
    private boolean verifyAndCheckExpiry(SignedJWT jwt) throws BadJOSEException, JOSEException {
        try {
            return !processor.process(jwt, null).getExpirationTime().toInstant().isAfter(Instant.now());
        } catch (ExpiredJWTException _) {
            return true;
        }
    }

    /** Tells tokens apart. It is safe to store, since the rest of the signature has 160 bits. */
    private static String computeFingerprint(SignedJWT jwt) {
        return jwt.getSignature().toString().substring(0, FINGERPRINT_LENGTH);
    }

    /** A whole second stands for its end. */
    private static long toEpochMicros(double seconds) {
        return Math.round(seconds * 1e6 + (seconds == Math.rint(seconds) ? 999_999 : 0));
    }

    /** Nimbus skips the check of a null time, lets a large time overflow, and converts a numeric subject to a string. */
    private static boolean hasValidType(Map.Entry<String, Object> claim) {
        Object value = claim.getValue();
        return switch (claim.getKey()) {
            case "exp", "nbf", "iat" ->
                value instanceof Number seconds && Math.abs(seconds.doubleValue()) < Long.MAX_VALUE / 1_000.0;
            case "sub" -> value instanceof String;
            case "aud" -> value instanceof String || ScopeClaims.isStringList(value);
            case QUARANTINE_CLAIM -> value instanceof String id && id.matches("[0-9a-f]{32}|[0-9a-f]{96}");
            default -> true;
        };
    }
}
