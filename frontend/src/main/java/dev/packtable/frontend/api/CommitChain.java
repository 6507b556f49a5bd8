package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.frontend.browse.BranchMerger;
import dev.packtable.frontend.browse.Commit;
import dev.packtable.frontend.browse.CommitWriter;
import dev.packtable.frontend.browse.MergeConflictException;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.RefUpdateJson;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushRequest;
import dev.packtable.store.Ref;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** Applies calls for one ref to each other's results on the heap, and publishes them as one push. Not thread-safe. */
final class CommitChain {
    /** The effect of one call. {@code command} has the same ID twice if there was nothing to add. */
    record Link(CommitCall call, RefCommand command, Commit tip) {
        boolean isChange() {
            return !command.oldId().equals(command.newId());
        }
    }

    private final BrowserPair browsers;
    private final String refName;
    private final List<Link> links = new ArrayList<>();

    /** Stored commits that together reach all stored ancestors of the last link. */
    private final List<ObjectId> storedHeads = new ArrayList<>();

    private final CommitWriter firstWriter;

    /** Reads the repository, and applies {@code first} to its ref. */
    CommitChain(RepositoryAccess access, CommitCall first) throws IOException, MergeConflictException {
        browsers = BrowserPair.open(first.api(), access, first.body().getSourceName());
        refName = first.body().getRefName();
        checkWritable(first, browsers.target().getRepository());
        firstWriter = first.body().createWriter(browsers.combined());
        Commit topic = resolveTopic(first, browsers.source());

        ObjectId oldId = readOldId(first.body());
        Commit tip = oldId.equals(ObjectId.zeroId()) ? null : browsers.target().resolveCommit(oldId.name());
        if (tip != null) {
            storedHeads.add(tip.getId());
        }
        addLink(first, firstWriter, oldId, tip, topic);
    }

    /** The push checks this again. Here it saves work, and precedes the comparison of {@code old_id}. */
    static void checkWritable(CommitCall call, Repository repository) {
        call.permissionCheck().accept(repository);
        if (!call.body().isDryRun()) {
            PushAuthorizer.requireRefPermission(
                    call.api().grant(),
                    Permission.WRITE,
                    repository,
                    List.of(call.body().getRefName()));
        }
    }

    /**
     * Applies {@code call}, which must be chainable with the first, to the last link. Returns false if it fails for any reason.
     * The caller then runs it first in another chain, where its error depends on nothing unpublished.
     */
    boolean tryAppend(CommitCall call) {
        Grant grant = call.api().grant();
        Repository target = browsers.target().getRepository();
        Repository source = browsers.source().getRepository();
        try {
            if (!grant.canRead(target)
                    || !grant.canRead(source)
                    || new VisibleRefs(target, grant).findRef(refName).isEmpty()) {
                return false;
            }
            checkWritable(call, target);
            Commit topic = resolveTopic(call, new RepositoryBrowser(source, grant));
            Link last = links.getLast();
            addLink(
                    call,
                    call.body().createWriter(browsers.combined()),
                    last.command().newId(),
                    last.tip(),
                    topic);
            return true;
        } catch (IOException | MergeConflictException | RuntimeException _) {
            return false;
        }
    }

    /** Returns up to {@code maxPathCount} files that the first call, a merge, has changed. */
    List<String> listMergedPaths(int maxPathCount) throws IOException {
        Link first = links.getFirst();
        return browsers.combined().listChangedPaths(first.command().oldId(), first.tip(), maxPathCount);
    }

    /** Reads in batches the directories that calls which change {@code paths} would read one at a time. */
    void prefetchDirectories(List<String> paths) {
        try {
            browsers.combined().prefetchDirectories(links.getLast().tip(), paths);
        } catch (RuntimeException _) {
            // A call that needs the data fails by itself.
        }
    }

    List<Link> getLinks() {
        return links;
    }

    /** Returns the result for the ref. Each link that changes it gets its own entry in the ref log. */
    RefResult push(PushAuthorizer authorizer) throws IOException {
        Repository target = browsers.target().getRepository();
        Repository source = browsers.source().getRepository();
        List<PushRequest> requests = links.stream()
                .filter(Link::isChange)
                .map(link -> authorizer.createRequest(
                        target,
                        source,
                        link.call().api().grant(),
                        link.call().api()::readCurrentGrant,
                        new PushAuthorizer.Proposal(List.of(link.command()), true, List.of()),
                        Set.of()))
                .toList();
        return requests.isEmpty()
                ? new RefResult.Updated()
                : target.pushFrom(
                                source,
                                PushRequest.concatenate(requests),
                                firstWriter.createPack(),
                                ProgressListener.NONE)
                        .getFirst();
    }

    /** Throws the answer to a rejected {@code result} of {@link #push}. */
    void requireUpdated(RefResult result) {
        RefEndpoints.requireUpdated(List.of(links.getFirst().command()), List.of(result));
    }

    private static @Nullable Commit resolveTopic(CommitCall call, RepositoryBrowser source) throws IOException {
        return call.body() instanceof CommitRequests.MergeBody merge ? source.resolveCommit(merge.getRevision()) : null;
    }

    /** The push compares {@code old_id} again. This check saves work, and covers dry runs. */
    private ObjectId readOldId(CommitRequests.Body body) {
        if (!refName.startsWith(Constants.R_REFS)) {
            throw new InvalidRequestException("ref must be a full name, such as refs/heads/main");
        }
        ObjectFormat format = browsers.target().getRepository().getObjectFormat();
        ObjectId currentId =
                browsers.target().getRefs().findRef(refName).map(Ref::id).orElseGet(format::getZeroId);
        ObjectId expectedId = body.findOldId().orElse(currentId);
        RefUpdateJson.checkFormat(expectedId, format, "old_id");
        if (!expectedId.equals(currentId)) {
            throw new ProblemException(Problem.CONFLICT, body.ref() + " is not at old_id " + expectedId.name());
        }
        return currentId;
    }

    private void addLink(
            CommitCall call, CommitWriter writer, ObjectId oldId, @Nullable Commit oldTip, @Nullable Commit topic)
            throws IOException, MergeConflictException {
        Commit tip = topic != null && call.body() instanceof CommitRequests.MergeBody merge
                ? mergeTopic(merge, writer, oldTip, topic)
                : writer.commitEdits(oldTip, call.edits(), call.body().getMessage());
        links.add(new Link(call, new RefCommand(refName, oldId, tip.equals(oldTip) ? oldId : tip.getId()), tip));
    }

    private Commit mergeTopic(CommitRequests.MergeBody body, CommitWriter writer, @Nullable Commit target, Commit topic)
            throws IOException, MergeConflictException {
        if (target == null) {
            throw new InvalidRequestException("ref must exist before anything is merged into it");
        }
        BranchMerger merger = new BranchMerger(browsers.combined(), writer, storedHeads);
        return switch (requireNonNullElse(body.method(), CommitRequests.Method.MERGE)) {
            case MERGE -> {
                Commit tip = merger.merge(target, topic, body.getMessage());
                storedHeads.add(topic.getId());
                yield tip;
            }
            case SQUASH -> merger.squash(target, topic, body.getMessage());
            case REBASE -> merger.rebase(target, topic);
        };
    }
}
