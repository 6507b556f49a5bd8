package dev.packtable.frontend.protocol;

import dev.packtable.frontend.access.Grant;
import dev.packtable.store.RepositoryName;
import org.jspecify.annotations.Nullable;

/**
 * What a client asked for.
 *
 * @param protocolParameters the {@code Git-Protocol} header or {@code GIT_PROTOCOL} variable
 * @param isStateless whether each round of the conversation is a request of its own, as on HTTP
 */
public record GitCall(
        GitService service,
        RepositoryName repositoryName,
        Grant grant,
        @Nullable String protocolParameters,
        boolean isStateless) {
    /** Version 2 defines no push. A client that asks for version 1 accepts version 0. */
    boolean isVersion2() {
        return service == GitService.UPLOAD_PACK && (":" + protocolParameters + ":").contains(":version=2:");
    }
}
