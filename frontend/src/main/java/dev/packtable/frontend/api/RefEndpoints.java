package dev.packtable.frontend.api;

import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.RefUpdateJson;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RequestMemory;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Updates refs by compare-and-swap, and reads the log of their updates. */
final class RefEndpoints {
    private static final int MAX_UPDATE_COUNT = 1_000;

    /** {@code source} names a repository of the same pool that reaches the new IDs. */
    record UpdateBody(
            @Nullable List<Update> updates, @Nullable String source) {}

    record Update(
            @Nullable String name,
            @Nullable String oldId,
            @Nullable String newId,
            boolean force,
            boolean restore) {
        RefCommand toCommand() {
            return new RefUpdateJson(name, oldId, newId).toCommand();
        }
    }

    /** {@code updates} is lazy, since one push can have a million. */
    record LogEntryJson(String cursor, String time, String subject, Iterator<RefUpdateJson> updates) {
        static LogEntryJson from(RefLogEntry entry, Repository repository, VisibleRefs refs) {
            return new LogEntryJson(
                    RefLogCursors.formatCursor(repository, entry.sequence()),
                    entry.time().toString(),
                    entry.subject(),
                    entry.commands().stream()
                            .filter(command -> refs.isVisible(command.name()))
                            .map(RefUpdateJson::from)
                            .iterator());
        }
    }

    record LogJson(List<LogEntryJson> entries, String nextCursor) {}

    private final RepositoryAccess access;
    private final PushAuthorizer pushAuthorizer;

    RefEndpoints(RepositoryAccess access, PushAuthorizer pushAuthorizer) {
        this.access = access;
        this.pushAuthorizer = pushAuthorizer;
    }

    void updateRefs(ApiCall call) throws IOException {
        Consumer<Repository> permissionCheck = call.createPermissionCheck(Permission.WRITE);
        UpdateBody body = call.readBody(UpdateBody.class);
        List<Update> updates = Json.requireField(body.updates(), "updates");
        List<RefCommand> commands = updates.stream().map(Update::toCommand).toList();
        Set<String> forcedNames = updates.stream()
                .filter(update -> update.force() || update.restore())
                .map(update -> update.toCommand().name())
                .collect(Collectors.toSet());
        if (commands.isEmpty() || commands.size() > MAX_UPDATE_COUNT) {
            throw new InvalidRequestException("updates must have 1 to " + MAX_UPDATE_COUNT + " elements");
        }
        call.permit().acquireSlot(Workload.PUSH);
        Repository source = body.source() == null
                        || body.source().equals(call.getRepositoryName().value())
                ? null
                : access.openReadable(call.grant(), new RepositoryName(body.source()));
        Repository repository = access.openReadable(call.grant(), call.getRepositoryName());
        permissionCheck.accept(repository);
        for (RefCommand command : commands) {
            RefUpdateJson.checkFormat(command.oldId(), repository.getObjectFormat(), "old_id");
            RefUpdateJson.checkFormat(command.newId(), repository.getObjectFormat(), "new_id");
        }
        PushRequest request = pushAuthorizer.createRequest(
                repository,
                source == null ? repository : source,
                call.grant(),
                call::readCurrentGrant,
                new PushAuthorizer.Proposal(commands, true, List.of()),
                forcedNames);
        // The request requires admin permission on each forced ref, and so on each restored one.
        Set<ObjectId> restoredIds = updates.stream()
                .filter(Update::restore)
                .map(Update::toCommand)
                .filter(command -> !command.isDelete())
                .map(RefCommand::newId)
                .collect(Collectors.toSet());
        List<RefResult> results = restoredIds.isEmpty()
                ? repository.pushFrom(source == null ? repository : source, request)
                : repository.restoreRefs(source == null ? repository : source, request, restoredIds);
        requireUpdated(commands, results);
        call.sendJson(
                Map.of("updates", commands.stream().map(RefUpdateJson::from).toList()));
    }

    /** The log names users, so a public repository does not open it to everyone. */
    void readRefLog(ApiCall call) throws IOException {
        Repository repository = access.openAuthorized(call.grant(), call.getRepositoryName(), Permission.READ);
        String cursor = call.exchange().getQueryParameter("cursor", RefLogCursors.formatCursor(repository, 0));
        long sequence = RefLogCursors.parseSequence(repository, cursor, RequestMemory::reserveMemory);
        VisibleRefs refs = new VisibleRefs(repository, call.grant());
        List<LogEntryJson> entries =
                repository.readRefLog(sequence, call.getPageSize(), RequestMemory::reserveMemory).stream()
                        .map(entry -> LogEntryJson.from(entry, repository, refs))
                        .toList();
        call.sendJson(new LogJson(
                entries.stream().filter(entry -> entry.updates().hasNext()).toList(),
                entries.isEmpty() ? cursor : entries.getLast().cursor()));
    }

    /** The log is an audit record, so a repository's own admin cannot clear it. */
    void clearRefLog(ApiCall call) {
        call.grant().requireClusterAdmin();
        access.openReadable(call.grant(), call.getRepositoryName()).clearRefLog();
        call.exchange().setStatus(HttpResponseStatus.NO_CONTENT.code());
    }

    static void requireUpdated(List<RefCommand> commands, List<RefResult> results) {
        List<String> rejections = new ArrayList<>();
        for (int i = 0; i < results.size(); i++) {
            if (results.get(i) instanceof RefResult.Rejected(String reason)) {
                rejections.add(Latin1Strings.toText(commands.get(i).name() + ": " + reason));
            }
        }
        if (!rejections.isEmpty()) {
            throw new ProblemException(Problem.CONFLICT, String.join("; ", rejections));
        }
    }
}
