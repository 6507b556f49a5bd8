package dev.packtable.frontend.access;

import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.PendingPush;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import java.net.URI;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the store what a pusher may do: its permission, its refs, and the verdict of the pre-receive callback. Every change of a
 * ref passes through here.
 */
public final class PushAuthorizer {
    private static final String REF_DENIAL = "the grant's refs do not include this ref";

    /** The commands of one push, and the client's push options. */
    public record Proposal(List<RefCommand> commands, boolean isAtomic, List<String> options) {
        /** Returns whether the push copies a repository from elsewhere, which forces every update. */
        public boolean isImport() {
            return options.contains("packtable.import");
        }

        List<String> listRefNames() {
            return commands.stream().map(RefCommand::name).toList();
        }
    }

    private final @Nullable PreReceiveCallback callback;

    public PushAuthorizer(@Nullable URI preReceiveUrl, ForgeClient forge) {
        callback = preReceiveUrl == null ? null : new PreReceiveCallback(preReceiveUrl, forge);
    }

    public boolean hasCallback() {
        return callback != null;
    }

    /**
     * For a Git push, whose commands outside the grant's refs are rejected one by one. {@code grant} must have write permission on
     * {@code repository}. At the commit, {@code grantReader} must give no less.
     */
    public PushRequest createRequest(
            Repository repository, Grant grant, Supplier<Grant> grantReader, Proposal proposal) {
        Set<String> forcedRefNames = proposal.isImport() ? Set.copyOf(proposal.listRefNames()) : Set.of();
        return new Policy(repository, repository, grant, grantReader, proposal, forcedRefNames).createRequest();
    }

    /** For the REST API. Throws unless {@code grant} may write every ref, and is an admin of {@code forcedRefNames}. */
    public PushRequest createRequest(
            Repository repository,
            Repository source,
            Grant grant,
            Supplier<Grant> grantReader,
            Proposal proposal,
            Set<String> forcedRefNames) {
        requireRefPermission(grant, Permission.WRITE, repository, proposal.listRefNames());
        return new Policy(repository, source, grant, grantReader, proposal, forcedRefNames).createRequest();
    }

    /** Throws unless {@code grant} has {@code required} on each of the byte strings {@code refNames}. */
    public static void requireRefPermission(
            Grant grant, Permission required, Repository repository, Collection<String> refNames) {
        boolean isRefAdmin = required == Permission.ADMIN && grant.isRefAdmin(repository);
        grant.requirePermission(isRefAdmin ? Permission.WRITE : required, repository);
        RefPatterns patterns = grant.getRefPatterns(required, repository);
        for (String refName : refNames) {
            if (!patterns.matches(refName)) {
                throw new ProblemException(
                        Problem.FORBIDDEN,
                        "this request needs " + required.name().toLowerCase(Locale.ROOT) + " permission on the ref "
                                + Latin1Strings.toText(refName));
            }
        }
    }

    private final class Policy implements PushPolicy {
        private final Repository repository;
        private final Repository source;
        private final Grant grant;
        private final Supplier<Grant> grantReader;
        private final Proposal proposal;
        private final Set<String> forcedRefNames;
        private final RefPatterns writableRefs;
        private final List<String> allowedRefNames;

        /** The store has one flag for the whole push, so it needs admin permission on every allowed ref. */
        private final boolean isAdmin;

        Policy(
                Repository repository,
                Repository source,
                Grant grant,
                Supplier<Grant> grantReader,
                Proposal proposal,
                Set<String> forcedRefNames) {
            this.repository = repository;
            this.source = source;
            this.grant = grant;
            this.grantReader = grantReader;
            this.proposal = proposal;
            this.forcedRefNames = forcedRefNames;
            checkForcedRefs(grant);
            writableRefs = grant.getRefPatterns(Permission.WRITE, repository);
            allowedRefNames = proposal.listRefNames().stream()
                    .filter(writableRefs::matches)
                    .toList();
            isAdmin = grant.isRefAdmin(repository)
                    && allowedRefNames.stream().allMatch(grant.getRefPatterns(Permission.ADMIN, repository)::matches);
        }

        PushRequest createRequest() {
            return new PushRequest(
                    proposal.commands(),
                    proposal.isAtomic(),
                    isAdmin,
                    this,
                    (proposal.isImport() ? "import:" : "") + grant.subject(),
                    forcedRefNames,
                    proposal.isImport());
        }

        @Override
        public Map<String, String> findRejections(PendingPush push) {
            return callback == null
                    ? Map.of()
                    : callback.findRejections(repository.getSettings().name(), grant, push, proposal.options());
        }

        @Override
        public Optional<String> findDenial(String refName) {
            return writableRefs.matches(refName) ? Optional.empty() : Optional.of(REF_DENIAL);
        }

        @Override
        public boolean canChangeDefaultBranch() {
            return !writableRefs.isLimited();
        }

        @Override
        public void checkAccess() {
            Grant current = grantReader.get();
            requireRefPermission(current, isAdmin ? Permission.ADMIN : Permission.WRITE, repository, allowedRefNames);
            checkForcedRefs(current);
        }

        @Override
        public boolean canReadPrivateSource() {
            return grantReader.get().allows(Permission.READ, source);
        }

        private void checkForcedRefs(Grant current) {
            if (proposal.isImport()) {
                current.requirePermission(Permission.ADMIN, repository);
            } else if (!forcedRefNames.isEmpty()) {
                requireRefPermission(current, Permission.ADMIN, repository, forcedRefNames);
            }
        }
    }
}
