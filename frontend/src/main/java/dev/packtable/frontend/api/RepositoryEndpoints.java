package dev.packtable.frontend.api;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.request.Json;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RequestCancellation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Creates, forks, lists, configures and deletes repositories. */
final class RepositoryEndpoints {
    private final RepositoryStore store;
    private final RepositoryAccess access;

    RepositoryEndpoints(RepositoryStore store, RepositoryAccess access) {
        this.store = store;
        this.access = access;
    }

    void createRepository(ApiCall call) throws IOException {
        RepositoryChange change = call.readBody(RepositoryChange.class);
        String nameText = Json.requireField(change.name(), "name");
        // An ID marks a restore, which brings back an existing name.
        RepositoryName name = change.id() == null ? RepositoryName.parseNew(nameText) : new RepositoryName(nameText);
        if (change.id() != null) {
            call.grant().requireClusterAdmin();
            if (!Repository.isValidId(change.id())) {
                throw new InvalidRequestException("id must be 32 lower-case hexadecimal digits");
            }
        }
        call.grant().requirePermission(Permission.ADMIN, name);
        // Computed for a fork too, so that an invalid field is refused before the fork exists.
        RepositorySettings settings = change.applyTo(RepositorySettings.createDefault(name));
        Repository repository = change.forkOf() == null
                ? store.create(settings, change.findObjectFormat().orElse(ObjectFormat.SHA_1), change.id())
                : forkRepository(call.grant(), new RepositoryName(change.forkOf()), name, change);
        recordCreator(repository, call.grant());
        call.exchange().setStatus(HttpResponseStatus.CREATED.code());
        call.exchange().setHeader(HttpHeaderNames.LOCATION, "/api/v1/repositories/" + name);
        call.sendJson(RepositoryJson.from(repository, call.grant()));
    }

    /** Reads only the ranges in the caller's scope, so that neither a page nor its token shows another name. */
    void listRepositories(ApiCall call) throws IOException {
        call.grant().requireAuthenticated();
        String prefix = call.exchange().getQueryParameter("prefix", "");
        String after = call.getPagePosition();
        int pageSize = call.getPageSize();
        // '*' sorts before every character of a name, so a pattern precedes those that it covers.
        Set<RepositoryName> listedNames = new HashSet<>();
        Stream<Repository> matches = call.grant().listNamePatterns().stream()
                .sorted()
                .flatMap(pattern -> listMatches(pattern, prefix, after, pageSize + 1).stream())
                .filter(repository -> call.grant().allows(Permission.READ, repository))
                .filter(repository -> listedNames.add(repository.getSettings().name()));
        call.sendJson(Page.collect(
                        matches,
                        pageSize,
                        repository -> repository.getSettings().name().value())
                .toJson("repositories", RepositoryJson::fromListed));
    }

    void getRepository(ApiCall call) throws IOException {
        call.sendJson(RepositoryJson.from(access.openReadable(call.grant(), call.getRepositoryName()), call.grant()));
    }

    void updateRepository(ApiCall call) throws IOException {
        RepositoryName name = call.getRepositoryName();
        Consumer<Repository> permissionCheck = call.createPermissionCheck(Permission.ADMIN);
        RepositoryChange change = call.readBody(RepositoryChange.class);
        if (change.forkOf() != null || change.id() != null || change.objectFormat() != null) {
            throw new InvalidRequestException("id, fork_of and object_format cannot be changed");
        }
        if (change.name() != null && !change.name().equals(name.value())) {
            // An import or restore ends with a rename, which brings back an existing name.
            RepositoryName newName =
                    name.isStaging() ? new RepositoryName(change.name()) : RepositoryName.parseNew(change.name());
            call.grant().requirePermission(Permission.ADMIN, newName);
        }
        Repository repository =
                store.updateSettings(name, permissionCheck.andThen(_ -> call.readCurrentGrant()), change::applyTo);
        if (!repository.getSettings().name().equals(name)) {
            recordCreator(repository, call.grant());
        }
        call.sendJson(RepositoryJson.from(repository, call.grant()));
    }

    void deleteRepository(ApiCall call) {
        store.delete(call.getRepositoryName(), call.createPermissionCheck(Permission.ADMIN));
        call.exchange().setStatus(HttpResponseStatus.NO_CONTENT.code());
    }

    static void recordCreator(Repository repository, Grant grant) {
        RequestCancellation.recordCommit();
        grant.bindRepository(repository);
    }

    private Repository forkRepository(
            Grant grant, RepositoryName parent, RepositoryName name, RepositoryChange change) {
        Consumer<Repository> parentCheck = repository -> {
            if (!grant.canRead(repository)) {
                throw new RepositoryNotFoundException(parent);
            }
            ObjectFormat format = repository.getObjectFormat();
            if (change.findObjectFormat().orElse(format) != format) {
                throw new InvalidRequestException(
                        "object_format must be " + format.getName() + ", which is that of fork_of");
            }
        };
        return store.fork(parent, name, parentCheck, change::applyTo, change.id());
    }

    private List<Repository> listMatches(String pattern, String prefix, String after, int limit) {
        if (!pattern.endsWith("*")) {
            return pattern.startsWith(prefix) && pattern.compareTo(after) > 0
                    ? store.list(pattern, "", 1).stream()
                            .filter(repository ->
                                    repository.getSettings().name().value().equals(pattern))
                            .toList()
                    : List.of();
        }
        String scopePrefix = pattern.substring(0, pattern.length() - 1);
        if (prefix.startsWith(scopePrefix)) {
            return store.list(prefix, after, limit);
        }
        return scopePrefix.startsWith(prefix) ? store.list(scopePrefix, after, limit) : List.of();
    }
}
