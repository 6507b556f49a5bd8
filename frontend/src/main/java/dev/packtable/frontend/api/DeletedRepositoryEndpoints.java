package dev.packtable.frontend.api;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.DeletedRepositories;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists, restores and purges deleted repositories. To a caller without a grant for one, it is not retained. */
record DeletedRepositoryEndpoints(DeletedRepositories deleted) {
    record RestoreBody(@Nullable String name) {}

    record EntryJson(String id, String name, String deletedAt) {
        static EntryJson from(DeletedRepositories.Entry entry) {
            return new EntryJson(
                    entry.repository().getId(),
                    entry.repository().getSettings().name().value(),
                    entry.deletedAt().toString());
        }
    }

    /** Reads only the ranges in the caller's scope, so that neither a page nor its token shows another name. */
    void listRepositories(ApiCall call) throws IOException {
        call.grant().requireAuthenticated();
        String prefix = call.exchange().getQueryParameter("prefix", "");
        String after = call.getPagePosition();
        int pageSize = call.getPageSize();
        Set<String> listedPositions = new HashSet<>();
        Stream<DeletedRepositories.Entry> matches = call.grant().listNamePatterns(Permission.ADMIN).stream()
                .map(pattern -> pattern.endsWith("*") ? pattern.substring(0, pattern.length() - 1) : pattern + " ")
                .filter(scopePrefix -> prefix.startsWith(scopePrefix) || scopePrefix.startsWith(prefix))
                .map(scopePrefix -> prefix.startsWith(scopePrefix) ? prefix : scopePrefix)
                .sorted()
                .flatMap(start -> streamEntries(start, after, pageSize + 1))
                .filter(entry -> call.grant().allows(Permission.ADMIN, entry.repository()))
                .filter(entry -> listedPositions.add(entry.position()));
        call.sendJson(Page.collect(matches, pageSize, DeletedRepositories.Entry::position)
                .toJson("repositories", EntryJson::from));
    }

    void restoreRepository(ApiCall call) throws IOException {
        String nameText =
                call.readOptionalBody(RestoreBody.class).map(RestoreBody::name).orElse(null);
        RepositoryName name = nameText == null ? null : new RepositoryName(nameText);
        Repository repository = deleted.restore(getId(call), name, former -> {
                    Grant grant = call.readCurrentGrant();
                    requireAdmin(grant, former);
                    RepositoryName formerName = former.getSettings().name();
                    // A grant for only the ID must not take a name that the forge may have given to another.
                    grant.requirePermission(
                            Permission.ADMIN,
                            name == null || name.equals(formerName)
                                    ? formerName
                                    : RepositoryName.parseNew(name.value()));
                })
                .orElseThrow(DeletedRepositoryEndpoints::createNotFoundError);
        RepositoryEndpoints.recordCreator(repository, call.grant());
        call.sendJson(RepositoryJson.from(repository, call.grant()));
    }

    void purgeRepository(ApiCall call) {
        if (!deleted.purge(getId(call), former -> requireAdmin(call.grant(), former))) {
            throw createNotFoundError();
        }
        call.exchange().setStatus(HttpResponseStatus.NO_CONTENT.code());
    }

    /** A name that was reused can have more than a page of entries that the caller may not see. */
    private Stream<DeletedRepositories.Entry> streamEntries(String prefix, String after, int limit) {
        return Stream.iterate(
                        deleted.list(prefix, after, limit),
                        page -> !page.isEmpty(),
                        page -> page.size() < limit
                                ? List.of()
                                : deleted.list(prefix, page.getLast().position(), limit))
                .flatMap(List::stream);
    }

    private static String getId(ApiCall call) {
        String id = call.exchange().getPathParameter("id");
        if (!Repository.isValidId(id)) {
            throw createNotFoundError();
        }
        return id;
    }

    private static void requireAdmin(Grant grant, Repository former) {
        if (!grant.allows(Permission.READ, former)) {
            throw createNotFoundError();
        }
        grant.requirePermission(Permission.ADMIN, former);
    }

    private static ProblemException createNotFoundError() {
        return new ProblemException(Problem.NOT_FOUND, "no deleted repository with this ID is retained");
    }
}
