package dev.packtable.bench.distributed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.packtable.bench.host.RestGitHost;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.workload.WriterAccess;
import dev.packtable.testkit.client.Endpoint;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * A packtable cluster of which only the addresses and secrets are known.
 *
 * @param endpoints the front ends, with the admin token
 */
record RemoteCluster(List<Endpoint> endpoints, String signingKey) implements RestGitHost {
    private static final Duration TOKEN_LIFETIME = Duration.ofDays(2);

    @Override
    public String getName() {
        return Report.SUBJECT;
    }

    @Override
    public List<Endpoint> getEndpoints() {
        return endpoints;
    }

    @Override
    public List<Long> getProcessIds() {
        return List.of();
    }

    RemoteCluster selectFrontend(int index) {
        return new RemoteCluster(List.of(endpoints.get(index % endpoints.size())), signingKey);
    }

    String createReadToken(String repository) {
        return signToken("reader", Map.of("permission", "read", "repositories", List.of(repository)));
    }

    WriterAccess createWriterAccess(String repository, int writerIndex, boolean isLimitedToRefs) {
        String prefix = WriterAccess.formatRefPrefix(writerIndex);
        return new WriterAccess(
                prefix,
                createWriteToken("writer-" + writerIndex, repository, prefix + "*", isLimitedToRefs),
                isLimitedToRefs);
    }

    String createWriteToken(String subject, String repository, String refPattern, boolean isLimitedToRefs) {
        List<String> repositories = List.of(repository);
        return signToken(
                subject,
                isLimitedToRefs
                        ? Map.of(
                                "grants",
                                List.of(Map.of(
                                        "permission",
                                        "write",
                                        "repositories",
                                        repositories,
                                        "refs",
                                        List.of(refPattern))))
                        : Map.of("permission", "write", "repositories", repositories));
    }

    private String signToken(String subject, Map<String, Object> grantClaims) {
        JWTClaimsSet.Builder claims = new JWTClaimsSet.Builder()
                .audience("packtable")
                .subject(subject)
                .claim("exp", Instant.now().plus(TOKEN_LIFETIME).getEpochSecond());
        grantClaims.forEach(claims::claim);
        SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
        try {
            token.sign(new MACSigner(signingKey.getBytes(UTF_8)));
        } catch (JOSEException e) {
            throw new IllegalArgumentException("cannot sign a token with --signing-key-file: " + e.getMessage(), e);
        }
        return token.serialize();
    }
}
