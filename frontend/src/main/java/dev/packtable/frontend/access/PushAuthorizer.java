package dev.packtable.frontend.access;

import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefResult;
import dev.packtable.store.RepositorySettings;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies the rules on ref updates that the store does not know: hidden refs, protected refs and the callback. */
public final class PushAuthorizer implements AutoCloseable {
    private static final String RESTRICTED_REASON = "updating a hidden or protected ref needs admin permission";

    /** The commands of one push, and the client's push options. */
    public record Proposal(List<RefCommand> commands, boolean isAtomic, List<String> options) {}

    /** Hands a push to the store. */
    @FunctionalInterface
    public interface Pusher {
        List<RefResult> push(PushRequest request) throws IOException;
    }

    private final @Nullable PreReceiveCallback callback;

    public PushAuthorizer(@Nullable URI preReceiveUrl, TokenSigner signer) {
        callback = preReceiveUrl == null
                ? null
                : new PreReceiveCallback(preReceiveUrl, signer, PreReceiveCallback.TIMEOUT);
    }

    /** Runs a push of a caller with write permission, and returns one result per command. */
    public List<RefResult> runPush(RepositorySettings settings, Grant grant, Proposal proposal, Pusher pusher)
            throws IOException {
        Set<String> restrictedNames = findRestrictedNames(settings, grant, proposal.commands());
        PushPolicy policy = commands -> {
            Map<String, String> rejections = new HashMap<>();
            restrictedNames.forEach(name -> rejections.put(name, RESTRICTED_REASON));
            List<RefCommand> permitted = commands.stream()
                    .filter(command -> !restrictedNames.contains(command.name()))
                    .toList();
            boolean canSucceed = !permitted.isEmpty() && (rejections.isEmpty() || !proposal.isAtomic());
            if (callback != null && canSucceed) {
                rejections.putAll(callback.findRejections(settings.name(), grant, permitted, proposal.options()));
            }
            return rejections;
        };
        List<RefResult> results = new ArrayList<>(
                pusher.push(new PushRequest(proposal.commands(), proposal.isAtomic(), policy, grant.subject())));
        // The store's own reason, such as a stale old ID, would show whether a hidden ref exists.
        for (int i = 0; i < results.size(); i++) {
            if (restrictedNames.contains(proposal.commands().get(i).name())) {
                results.set(i, new RefResult.Rejected(RESTRICTED_REASON));
            }
        }
        return results;
    }

    @Override
    public void close() {
        if (callback != null) {
            callback.close();
        }
    }

    private static Set<String> findRestrictedNames(
            RepositorySettings settings, Grant grant, List<RefCommand> commands) {
        if (grant.allows(Permission.ADMIN, settings.name())) {
            return Set.of();
        }
        return commands.stream()
                .map(RefCommand::name)
                .filter(name -> settings.isHidden(name)
                        || settings.protectedRefPrefixes().stream().anyMatch(name::startsWith))
                .collect(Collectors.toSet());
    }
}
