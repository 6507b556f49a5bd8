package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.RefPatterns;
import dev.packtable.frontend.access.Scope;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.ssh.SshKey;
import dev.packtable.frontend.ssh.SshKeyStore;
import dev.packtable.store.InvalidRequestException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Manages the users' SSH keys. A key can carry any grant, so each endpoint needs admin permission on {@code *}. */
final class SshKeyEndpoints {
    /** {@code refs} is a node, so that null, which removes the limit, differs from an absent field. */
    record Body(
            @Nullable String publicKey,
            @Nullable String subject,
            @Nullable Permission permission,
            @Nullable List<String> repositories,
            @Nullable JsonNode refs) {
        RefPatterns parseRefs(RefPatterns defaultRefs) {
            if (refs == null || refs.isNull()) {
                return refs == null ? defaultRefs : RefPatterns.UNLIMITED;
            }
            if (!refs.isArray() || !refs.valueStream().allMatch(JsonNode::isTextual)) {
                throw new InvalidRequestException("refs must be a list of ref patterns, or null for no limit");
            }
            return RefPatterns.parse(refs.valueStream().map(JsonNode::textValue).toList());
        }
    }

    record KeyJson(
            String id,
            String publicKey,
            String subject,
            Permission permission,
            List<String> repositories,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<String> refs,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean disabled) {
        static KeyJson from(SshKey key) {
            Scope scope = key.getScope();
            return new KeyJson(
                    key.id(),
                    key.publicKey(),
                    key.grant().subject(),
                    scope.permission(),
                    scope.repositories(),
                    scope.refs().findPatterns(),
                    key.isDisabled());
        }
    }

    private final SshKeyStore keys;

    SshKeyEndpoints(SshKeyStore keys) {
        this.keys = keys;
    }

    void addKey(ApiCall call) throws IOException {
        call.grant().requireClusterAdmin();
        Body body = call.readBody(Body.class);
        String subject = Json.requireField(body.subject(), "subject");
        Scope scope = new Scope(
                Json.requireField(body.permission(), "permission"),
                Json.requireField(body.repositories(), "repositories"),
                body.parseRefs(RefPatterns.UNLIMITED));
        Grant grant = new Grant(subject, List.of(scope));
        SshKey key = SshKey.parse(Json.requireField(body.publicKey(), "public_key"), grant);
        if (!keys.addKey(key)) {
            throw new ProblemException(Problem.CONFLICT, "SSH key " + key.id() + " already exists");
        }
        call.exchange().setStatus(HttpResponseStatus.CREATED.code());
        call.sendJson(KeyJson.from(key));
    }

    void listKeys(ApiCall call) throws IOException {
        call.grant().requireClusterAdmin();
        int pageSize = call.getPageSize();
        call.sendJson(Page.collect(keys.listKeys(call.getPagePosition(), pageSize + 1), pageSize, SshKey::id)
                .toJson("ssh_keys", KeyJson::from));
    }

    void getKey(ApiCall call) throws IOException {
        call.sendJson(KeyJson.from(requireFound(keys.findKey(authorizeKeyId(call)))));
    }

    void updateKey(ApiCall call) throws IOException {
        String id = authorizeKeyId(call);
        Body body = call.readBody(Body.class);
        if (body.publicKey() != null) {
            throw new InvalidRequestException("public_key cannot be changed");
        }
        Function<SshKey, Grant> change = key -> new Grant(
                requireNonNullElse(body.subject(), key.grant().subject()),
                List.of(new Scope(
                        requireNonNullElse(body.permission(), key.getScope().permission()),
                        requireNonNullElse(body.repositories(), key.getScope().repositories()),
                        body.parseRefs(key.getScope().refs()))));
        call.sendJson(KeyJson.from(requireFound(keys.updateGrant(id, change, body.repositories() != null))));
    }

    void deleteKey(ApiCall call) {
        requireFound(keys.deleteKey(authorizeKeyId(call)));
        call.exchange().setStatus(HttpResponseStatus.NO_CONTENT.code());
    }

    private static String authorizeKeyId(ApiCall call) {
        call.grant().requireClusterAdmin();
        return call.exchange().getPathParameter("id");
    }

    private static SshKey requireFound(Optional<SshKey> key) {
        return key.orElseThrow(() -> new ProblemException(Problem.NOT_FOUND, "SSH key not found"));
    }
}
