package dev.packtable.frontend.access;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositoryStore;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what the holder of an SSH key may do in one repository. Thread-safe. */
public record SshAuthorizer(@Nullable URI url, ForgeClient forge, RepositoryStore store) {
    private static final Logger LOG = LoggerFactory.getLogger(SshAuthorizer.class);

    /** One Git command checks its grant at each step, and those within this time share one answer. */
    private static final Duration ANSWER_LIFETIME = Duration.ofSeconds(10);

    record Request(String keyId, String subject, String repository) {}

    /** {@code permission} is null for none, and {@code refs} for no limit. */
    record Response(
            @JsonProperty(required = true) @Nullable Permission permission,
            @Nullable List<String> refs) {}

    /**
     * Returns the reader of one command's current grant. {@code keyGrantReader} throws once the key is deleted. The key's
     * {@code refs} limit every answer of the forge.
     */
    public Supplier<Grant> createGrantReader(String keyId, Supplier<Grant> keyGrantReader, RepositoryName name) {
        if (url == null) {
            return keyGrantReader;
        }
        LoadingCache<String, Answer> answersBySubject = Caffeine.newBuilder()
                .expireAfterWrite(ANSWER_LIFETIME)
                .build(subject -> new Answer(
                        findRepositoryId(name), requestScope(url, new Request(keyId, subject, name.value()))));
        return () -> {
            Grant keyGrant = keyGrantReader.get();
            Answer answer = answersBySubject.get(keyGrant.subject());
            Scope scope = answer.scope();
            RefPatterns refs =
                    scope.refs().intersect(keyGrant.scopes().getFirst().refs());
            return new Grant(keyGrant.subject(), List.of(new Scope(scope.permission(), scope.repositories(), refs)))
                    .bindNames(repository -> repository.getId().equals(answer.repositoryId()));
        };
    }

    /** An answer holds only for the repository that had the name before the call, if any. */
    private record Answer(@Nullable String repositoryId, Scope scope) {}

    private @Nullable String findRepositoryId(RepositoryName name) {
        try {
            return store.open(name).getId();
        } catch (RepositoryNotFoundException _) {
            return null;
        }
    }

    private Scope requestScope(URI endpoint, Request request) {
        try {
            Response response = forge.postJson(endpoint, "packtable-ssh-authorization", request, Response.class);
            RefPatterns refs = RefPatterns.parseOptional(response.refs());
            return response.permission() == null
                    ? new Scope(Permission.READ, List.of(), refs)
                    : new Scope(response.permission(), List.of(request.repository()), refs);
        } catch (IOException | InvalidRequestException e) {
            LOG.warn("the SSH authorization callback failed: {}", e.toString());
            throw new UnavailableException("the SSH authorization callback failed", e);
        }
    }
}
