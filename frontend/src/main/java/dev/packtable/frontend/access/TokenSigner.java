package dev.packtable.frontend.access;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Locale;
import java.util.Set;
import javax.crypto.spec.SecretKeySpec;

/** Creates and verifies tokens: JWTs, signed with HS256, that carry a {@link Grant} and expire. Thread-safe. */
public final class TokenSigner {
    private static final int MIN_KEY_BYTES = 32;
    /** As a Basic password, a token of this length still fits the limit on HTTP headers. */
    private static final int MAX_TOKEN_LENGTH = 8_192;

    private static final String AUDIENCE = "packtable";
    private static final String PERMISSION_CLAIM = "permission";
    private static final String REPOSITORIES_CLAIM = "repositories";

    private final SecretKeySpec key;
    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

    public TokenSigner(String signingKey) {
        byte[] keyBytes = signingKey.getBytes(UTF_8);
        if (keyBytes.length < MIN_KEY_BYTES) {
            throw new IllegalArgumentException("the token signing key must have at least " + MIN_KEY_BYTES + " bytes");
        }
        key = new SecretKeySpec(keyBytes, "HmacSHA256");
        var claimsVerifier = new DefaultJWTClaimsVerifier<SecurityContext>(
                AUDIENCE, null, Set.of("sub", "exp", PERMISSION_CLAIM, REPOSITORIES_CLAIM));
        claimsVerifier.setMaxClockSkew(0);
        processor.setJWSKeySelector(new SingleKeyJWSKeySelector<>(JWSAlgorithm.HS256, key));
        processor.setJWTClaimsSetVerifier(claimsVerifier);
    }

    public String createToken(Grant grant, Duration lifetime) {
        JWTClaimsSet claims = new JWTClaimsSet.Builder()
                .audience(AUDIENCE)
                .subject(grant.subject())
                .expirationTime(Date.from(Instant.now().plus(lifetime)))
                .claim(PERMISSION_CLAIM, grant.permission().name().toLowerCase(Locale.ROOT))
                .claim(REPOSITORIES_CLAIM, grant.repositories())
                .build();
        SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
        try {
            jwt.sign(new MACSigner(key));
        } catch (JOSEException e) {
            throw new IllegalStateException("cannot sign a token", e);
        }
        String token = jwt.serialize();
        if (token.length() > MAX_TOKEN_LENGTH) {
            throw new InvalidRequestException(
                    "the token exceeds " + MAX_TOKEN_LENGTH + " characters; use fewer repository patterns");
        }
        return token;
    }

    Grant verifyToken(String token) {
        try {
            JWTClaimsSet claims = processor.process(SignedJWT.parse(token), null);
            return new Grant(
                    claims.getSubject(),
                    Permission.valueOf(claims.getStringClaim(PERMISSION_CLAIM).toUpperCase(Locale.ROOT)),
                    claims.getStringListClaim(REPOSITORIES_CLAIM));
        } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
            throw new ProblemException(Problem.UNAUTHORIZED, "the token is invalid or has expired");
        }
    }
}
