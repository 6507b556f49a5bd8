package dev.packtable.frontend.access;

import dev.packtable.store.PendingPush;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells the store what a pusher may do: its permission, and the verdict of the pre-receive callback. */
public final class PushAuthorizer {
    /** The commands of one push, and the client's push options. */
    public record Proposal(List<RefCommand> commands, boolean isAtomic, List<String> options) {
        /** Returns whether the push copies a repository from elsewhere, which forces every update. */
        public boolean isImport() {
            return options.contains("packtable.import");
        }
    }

    private final @Nullable PreReceiveCallback callback;

    public PushAuthorizer(@Nullable URI preReceiveUrl, ForgeClient forge) {
        callback = preReceiveUrl == null ? null : new PreReceiveCallback(preReceiveUrl, forge);
    }

    /** {@code grant} must have write permission on {@code repository}. At the commit, {@code grantReader} must give no less. */
    public PushRequest createRequest(
            Repository repository, Grant grant, Supplier<Grant> grantReader, Proposal proposal) {
        return createRequest(
                repository,
                repository,
                grant,
                grantReader,
                proposal,
                proposal.isImport()
                        ? proposal.commands().stream().map(RefCommand::name).collect(Collectors.toSet())
                        : Set.of());
    }

    /** Throws if there are {@code forcedRefNames} and {@code grant} lacks admin permission. */
    public PushRequest createRequest(
            Repository repository,
            Repository source,
            Grant grant,
            Supplier<Grant> grantReader,
            Proposal proposal,
            Set<String> forcedRefNames) {
        if (!forcedRefNames.isEmpty()) {
            grant.requirePermission(Permission.ADMIN, repository);
        }
        boolean isAdmin = grant.allows(Permission.ADMIN, repository);
        PushPolicy policy = new PushPolicy() {
            @Override
            public Map<String, String> findRejections(PendingPush push) {
                return callback == null
                        ? Map.of()
                        : callback.findRejections(repository.getSettings().name(), grant, push, proposal.options());
            }

            @Override
            public void checkAccess() {
                grantReader.get().requirePermission(isAdmin ? Permission.ADMIN : Permission.WRITE, repository);
            }

            @Override
            public boolean canReadPrivateSource() {
                return grantReader.get().allows(Permission.READ, source);
            }
        };
        return new PushRequest(
                proposal.commands(),
                proposal.isAtomic(),
                isAdmin,
                policy,
                (proposal.isImport() ? "import:" : "") + grant.subject(),
                forcedRefNames,
                proposal.isImport());
    }
}
