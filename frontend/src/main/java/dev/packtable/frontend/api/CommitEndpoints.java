package dev.packtable.frontend.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.CommitWriter;
import dev.packtable.frontend.browse.MergeConflictException;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.http.ProblemJson;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Repository;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates commits and publishes them as a push, so that every rule of a push applies. */
final class CommitEndpoints {
    private static final int MAX_CHANGE_COUNT = 10_000;

    /** {@code oldId} is present for {@code on_current_tip}. */
    record ResultJson(
            String commitId,
            String treeId,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String oldId) {
        static ResultJson from(CommitChain.Link link) {
            return new ResultJson(
                    link.tip().getId().name(),
                    link.tip().getTreeId().name(),
                    link.call().body().onCurrentTip() ? link.command().oldId().name() : null);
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
    private final TipQueue tips;

    CommitEndpoints(RepositoryAccess access, PushAuthorizer pushAuthorizer, TipQueue tips) {
        this.tips = tips;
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
        serveCall(new CommitCall(call, permissionCheck, body, edits), HttpResponseStatus.CREATED);
    }

    void mergeRevision(ApiCall call) throws IOException {
        Consumer<Repository> permissionCheck = call.createPermissionCheck(Permission.WRITE);
        CommitRequests.MergeBody body = call.readBody(CommitRequests.MergeBody.class);
        var _ = body.getRevision();
        call.permit().acquireSlot(Workload.PUSH);
        serveCall(new CommitCall(call, permissionCheck, body, List.of()), HttpResponseStatus.OK);
    }

    private void serveCall(CommitCall call, HttpResponseStatus status) throws IOException {
        Exchange exchange = call.api().exchange();
        try {
            CommitChain.Link link =
                    call.body().onCurrentTip() && !call.body().isDryRun() ? tips.commitInTurn(call) : commitOnce(call);
            exchange.setStatus(status.code());
            call.api().sendJson(ResultJson.from(link));
        } catch (MergeConflictException e) {
            exchange.setStatus(Problem.CONFLICT);
            Json.writeLine(exchange.openResponse("application/problem+json"), ConflictJson.from(e));
        }
    }

    private CommitChain.Link commitOnce(CommitCall call) throws IOException, MergeConflictException {
        CommitChain chain = new CommitChain(access, call);
        if (!call.body().isDryRun()) {
            chain.requireUpdated(chain.push(pushAuthorizer));
        }
        return chain.getLinks().getFirst();
    }
}
