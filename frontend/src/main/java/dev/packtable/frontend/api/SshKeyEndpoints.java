package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Manages the users' SSH keys. A key can carry any grant, so each endpoint needs admin permission on {@code *}. */
final class SshKeyEndpoints {
    record Body(
            @Nullable String publicKey,
            @Nullable String subject,
            @Nullable Permission permission,
            @Nullable List<String> repositories) {}

    record KeyJson(
            String id,
            String publicKey,
            String subject,
            Permission permission,
            List<String> repositories,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean disabled) {
        static KeyJson from(SshKey key) {
            Grant grant = key.grant();
            return new KeyJson(
                    key.id(),
                    key.publicKey(),
                    grant.subject(),
                    grant.permission(),
                    grant.repositories(),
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
        Grant grant = new Grant(
                Json.requireField(body.subject(), "subject"),
                Json.requireField(body.permission(), "permission"),
                Json.requireField(body.repositories(), "repositories"));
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
        UnaryOperator<Grant> change = grant -> new Grant(
                requireNonNullElse(body.subject(), grant.subject()),
                requireNonNullElse(body.permission(), grant.permission()),
                requireNonNullElse(body.repositories(), grant.repositories()));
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
