package dev.packtable.frontend.access;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The forge's Git LFS server. A front end authorizes each caller, and vouches for it with a token. Thread-safe. */
public record LfsServer(@Nullable URI url, RepositoryAccess access, ForgeClient forge) {
    public static final String MEDIA_TYPE = "application/vnd.git-lfs+json";
    private static final Logger LOG = LoggerFactory.getLogger(LfsServer.class);
    private static final Duration TOKEN_LIFETIME = Duration.ofMinutes(15);

    /** The answer of {@code git-lfs-authenticate}. */
    public record Endpoint(String href, Map<String, String> header, long expiresIn) {}

    /** Throws unless {@code grant} has {@code permission} on the repository. */
    public Endpoint authorize(Grant grant, RepositoryName name, Permission permission) {
        if (url == null) {
            throw new ProblemException(Problem.NOT_FOUND, "Git LFS is not configured on this server");
        }
        Repository repository = permission == Permission.READ
                ? access.openReadable(grant, name)
                : access.openAuthorized(grant, name, permission);
        RefPatterns refs =
                permission == Permission.READ ? RefPatterns.UNLIMITED : grant.getRefPatterns(permission, repository);
        String token = forge.getSigner()
                .createLfsToken(
                        grant.subject(),
                        new Scope(permission, List.of(name.value()), refs),
                        repository.getId(),
                        TOKEN_LIFETIME);
        return new Endpoint(
                url.toString().replaceFirst("/?$", "/") + name + ".git/info/lfs",
                Map.of("Authorization", "Bearer " + token),
                TOKEN_LIFETIME.toSeconds());
    }

    /** Passes on one call of the batch or locking API. {@code target} is its URL-encoded path and query. */
    public ForgeClient.Answer forwardCall(
            Endpoint endpoint, ForgeClient.Method method, String target, byte[] body, IntConsumer memoryReserver) {
        Map<String, String> headers = new HashMap<>(endpoint.header());
        headers.put("Accept", MEDIA_TYPE);
        headers.put("Content-Type", MEDIA_TYPE);
        try {
            return forge.sendRequest(URI.create(endpoint.href() + target), method, headers, body, memoryReserver);
        } catch (IOException e) {
            LOG.warn("the LFS server failed: {}", e.toString());
            if (method == ForgeClient.Method.NON_IDEMPOTENT_POST) {
                throw new UnknownOutcomeException("the LFS server did not answer", e);
            }
            throw new UnavailableException("the LFS server did not answer", e);
        }
    }
}
