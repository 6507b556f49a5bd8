package dev.packtable.frontend.access;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.packtable.store.RepositoryName;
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
public record SshAuthorizer(@Nullable URI url, ForgeClient forge) {
    private static final Logger LOG = LoggerFactory.getLogger(SshAuthorizer.class);

    /** One Git command checks its grant at each step, and those within this time share one answer. */
    private static final Duration ANSWER_LIFETIME = Duration.ofSeconds(10);

    record Request(String keyId, String subject, String repository) {}

    /** {@code permission} is null for none. */
    record Response(@JsonProperty(required = true) @Nullable Permission permission) {}

    /** Returns the reader of one command's current grant. {@code keyGrantReader} throws once the key is deleted. */
    public Supplier<Grant> createGrantReader(String keyId, Supplier<Grant> keyGrantReader, RepositoryName name) {
        if (url == null) {
            return keyGrantReader;
        }
        LoadingCache<String, Grant> grantsBySubject = Caffeine.newBuilder()
                .expireAfterWrite(ANSWER_LIFETIME)
                .build(subject -> requestGrant(url, new Request(keyId, subject, name.value())));
        return () -> grantsBySubject.get(keyGrantReader.get().subject());
    }

    private Grant requestGrant(URI endpoint, Request request) {
        try {
            Permission permission = forge.postJson(endpoint, "packtable-ssh-authorization", request, Response.class)
                    .permission();
            return permission == null
                    ? new Grant(request.subject(), Permission.READ, List.of())
                    : new Grant(request.subject(), permission, List.of(request.repository()));
        } catch (IOException e) {
            LOG.warn("the SSH authorization callback failed: {}", e.toString());
            throw new UnavailableException("the SSH authorization callback failed", e);
        }
    }
}
