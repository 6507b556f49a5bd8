package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.BranchMerger;
import dev.packtable.frontend.browse.CommitWriter;
import dev.packtable.frontend.browse.MergeConflictException;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.http.ProblemJson;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushRequest;
import dev.packtable.store.Ref;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.jspecify.annotations.Nullable;

/** Creates commits and publishes them as a push, so that every rule of a push applies. */
final class CommitEndpoints {
    private static final int MAX_CHANGE_COUNT = 10_000;

    record ResultJson(String commitId, String treeId) {
        static ResultJson from(RevCommit commit) {
            return new ResultJson(commit.name(), commit.getTree().name());
        }
    }

    /** {@code conflictsBase64} is present if some path is not UTF-8, and has null for those that are. */
    record ConflictJson(
            @JsonUnwrapped ProblemJson problem,
            List<String> conflicts,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<@Nullable String> conflictsBase64) {
        static ConflictJson from(MergeConflictException conflict) {
            List<String> paths = conflict.getPaths();
            List<@Nullable String> encodedPaths = new ArrayList<>();
            if (!paths.stream().allMatch(Latin1Strings::isUtf8)) {
                paths.forEach(path -> encodedPaths.add(Latin1Strings.toBase64UnlessUtf8(path)));
            }
            return new ConflictJson(
                    ProblemJson.from(new Problem(Problem.CONFLICT, String.valueOf(conflict.getMessage()))),
                    paths.stream().map(Latin1Strings::toText).toList(),
                    encodedPaths);
        }
    }

    private final RepositoryAccess access;
    private final PushAuthorizer pushAuthorizer;

    CommitEndpoints(RepositoryAccess access, PushAuthorizer pushAuthorizer) {
        this.access = access;
        this.pushAuthorizer = pushAuthorizer;
    }

    void createCommit(ApiCall call) throws IOException {
        Consumer<Repository> permissionCheck = call.createPermissionCheck(Permission.WRITE);
        if (!call.grant().allows(Permission.WRITE, call.getRepositoryName())) {
            // An id: pattern needs the repository, and is checked before the upload takes memory.
            permissionCheck.accept(access.openReadable(call.grant(), call.getRepositoryName()));
        }
        CommitRequests.CommitBody body = call.readLargeBody(CommitRequests.CommitBody.class);
        List<CommitRequests.Change> changes = Json.requireField(body.changes(), "changes");
        if (changes.isEmpty() || changes.size() > MAX_CHANGE_COUNT) {
            throw new InvalidRequestException("changes must have 1 to " + MAX_CHANGE_COUNT + " elements");
        }
        List<CommitWriter.FileEdit> edits =
                changes.stream().map(CommitRequests.Change::toEdit).toList();
        BrowserPair browsers = BrowserPair.open(call, access, "");
        permissionCheck.accept(browsers.target().getRepository());
        requireWritableRef(call, browsers, body);
        CommitWriter writer = body.createWriter(browsers.target());
        RevCommit commit = writer.commitEdits(readOldTip(browsers.target(), body), edits, body.getMessage());
        pushCommit(call, browsers, body.createCommand(commit), writer);
        call.exchange().setStatus(HttpResponseStatus.CREATED.code());
        call.sendJson(ResultJson.from(commit));
    }

    void mergeRevision(ApiCall call) throws IOException {
        Consumer<Repository> permissionCheck = call.createPermissionCheck(Permission.WRITE);
        CommitRequests.MergeBody body = call.readBody(CommitRequests.MergeBody.class);
        String revision = Latin1Strings.fromText(Json.requireField(body.revision(), "revision"));
        call.permit().acquireSlot(Workload.PUSH);
        BrowserPair browsers = BrowserPair.open(call, access, requireNonNullElse(body.source(), ""));
        permissionCheck.accept(browsers.target().getRepository());
        if (!body.dryRun()) {
            requireWritableRef(call, browsers, body);
        }
        CommitWriter writer = body.createWriter(browsers.combined());
        RevCommit topic = browsers.source().resolveCommit(revision);
        RevCommit target = readOldTip(browsers.target(), body);
        if (target == null) {
            throw new InvalidRequestException("ref must exist before anything is merged into it");
        }
        BranchMerger merger = new BranchMerger(browsers.combined(), writer);
        try {
            RevCommit tip = switch (requireNonNullElse(body.method(), CommitRequests.Method.MERGE)) {
                case MERGE -> merger.merge(target, topic, body.getMessage());
                case SQUASH -> merger.squash(target, topic, body.getMessage());
                case REBASE -> merger.rebase(target, topic);
            };
            if (!body.dryRun() && !tip.equals(target)) {
                pushCommit(call, browsers, body.createCommand(tip), writer);
            }
            call.sendJson(ResultJson.from(tip));
        } catch (MergeConflictException e) {
            call.exchange().setStatus(Problem.CONFLICT);
            Json.writeLine(call.exchange().openResponse("application/problem+json"), ConflictJson.from(e));
        }
    }

    /** The push checks this again. Here it saves work, and precedes the comparison of {@code old_id}. */
    private static void requireWritableRef(ApiCall call, BrowserPair browsers, CommitRequests.Body body) {
        PushAuthorizer.requireRefPermission(
                call.grant(),
                Permission.WRITE,
                browsers.target().getRepository(),
                List.of(body.createCommand(ObjectId.zeroId()).name()));
    }

    /** Returns null for a new ref. The push compares {@code old_id} again; this check saves work, and covers dry runs. */
    private static @Nullable RevCommit readOldTip(RepositoryBrowser browser, CommitRequests.Body body)
            throws IOException {
        RefCommand command = body.createCommand(ObjectId.zeroId());
        if (!command.name().startsWith(Constants.R_REFS)) {
            throw new InvalidRequestException("ref must be a full name, such as refs/heads/main");
        }
        if (!browser.getRefs()
                .findRef(command.name())
                .map(Ref::id)
                .orElse(ObjectId.zeroId())
                .equals(command.oldId())) {
            throw new ProblemException(
                    Problem.CONFLICT,
                    body.ref() + " is not at old_id " + command.oldId().name());
        }
        return command.isCreate() ? null : browser.resolveCommit(command.oldId().name());
    }

    private void pushCommit(ApiCall call, BrowserPair browsers, RefCommand command, CommitWriter writer)
            throws IOException {
        PushRequest request = pushAuthorizer.createRequest(
                browsers.target().getRepository(),
                browsers.source().getRepository(),
                call.grant(),
                call::readCurrentGrant,
                new PushAuthorizer.Proposal(List.of(command), true, List.of()),
                Set.of());
        RefEndpoints.requireUpdated(
                request.commands(),
                browsers.target()
                        .getRepository()
                        .pushFrom(
                                browsers.source().getRepository(),
                                request,
                                writer.createPack(),
                                ProgressListener.NONE));
    }
}
