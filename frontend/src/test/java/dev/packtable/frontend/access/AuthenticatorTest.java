package dev.packtable.frontend.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AuthenticatorTest {
    private static final String ADMIN_TOKEN = "admin-token-for-tests";
    private static final String SIGNING_KEY = "k".repeat(32);
    private static final Grant GRANT = new Grant("user-1", Permission.READ, List.of("acme/*"));

    private final Authenticator authenticator = new Authenticator(
            ADMIN_TOKEN, new TokenSigner(SIGNING_KEY), new TransferFence(new InMemoryMetadataTable()));

    @ParameterizedTest
    @ValueSource(strings = {"aud", "sub", "exp", "nbf", "iat", "permission", "repositories", "refs", "grants"})
    void refusesClaimOfWrongType(String claim) throws Exception {
        // Multiplied by 1,000, the last number overflows to a time in the future.
        for (String value : List.of("null", "true", "{}", "[null]", "[1]", "\"\"", "1e300", "-9300000000000000")) {
            assertRefused("Bearer " + signToken(claim, value));
        }
    }

    @Test
    void allowsClockSkewForStartButNotForExpiry() throws Exception {
        long now = Instant.now().getEpochSecond();

        assertThat(authenticator.authenticate("Bearer " + signToken("nbf", now + 50)))
                .isEqualTo(GRANT);
        assertRefused("Bearer " + signToken("nbf", now + 300));
        assertRefused("Bearer " + signToken("exp", now - 1));
    }

    @Test
    void acceptsTokenAsBasicUserNameOrPassword() throws Exception {
        String token = signToken("iat", 1);

        for (String credentials : List.of("user:" + token, ":" + token, token + ":", token + ":x-oauth-basic")) {
            assertThat(authenticator.authenticate(encodeBasic(credentials))).isEqualTo(GRANT);
        }
        assertThat(authenticator.authenticate(encodeBasic(ADMIN_TOKEN + ":"))).isEqualTo(Grant.CLUSTER_ADMIN);
        assertRefused(encodeBasic("user:password"));
        assertRefused(encodeBasic(":"));
    }

    @Test
    void replacesUnpairedSurrogateInSubject() throws Exception {
        String token = signToken("sub", "\"a\\ud83d\\ude00b\\ud83d\"");

        assertThat(authenticator.authenticate("Bearer " + token).subject())
                .isEqualTo("a" + Character.toString(0x1f600) + "b?");
    }

    private void assertRefused(String authorization) {
        assertThatThrownBy(() -> authenticator.authenticate(authorization), authorization)
                .hasMessage("the token is invalid or has expired");
    }

    private static String encodeBasic(String credentials) {
        return "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
    }

    /** Signs the claims of {@link #GRANT}, with {@code claim} set to the JSON text of {@code value}. */
    private static String signToken(String claim, Object value) throws JOSEException {
        Map<String, Object> claims =
                new HashMap<>(Map.of("aud", "\"packtable\"", "sub", "\"user-1\"", "exp", 1L << 33));
        claims.put("permission", "\"read\"");
        claims.put("repositories", "[\"acme/*\"]");
        claims.put(claim, value);
        String json = claims.entrySet().stream()
                .map(entry -> "\"" + entry.getKey() + "\":" + entry.getValue())
                .collect(Collectors.joining(",", "{", "}"));
        JWSObject token = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload(json));
        token.sign(new MACSigner(SIGNING_KEY));
        return token.serialize();
    }
}
