package dev.packtable.frontend.protocol;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.store.RepositoryName;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a client asked for.
 *
 * @param grantReader returns the client's current grant, or throws once its token has expired or its key is deleted
 * @param protocolParameters the {@code Git-Protocol} header or {@code GIT_PROTOCOL} variable
 * @param isStateless whether each round of the conversation is a request of its own, as on HTTP
 * @param originReader returns the scheme, host and port of an HTTP request
 */
public record GitCall(
        GitService service,
        RepositoryName repositoryName,
        Supplier<Grant> grantReader,
        @Nullable String protocolParameters,
        boolean isStateless,
        Supplier<Optional<String>> originReader) {
    /** Returns the current grant, or throws if the call is a push that it cannot allow. */
    public Grant authorize() {
        Grant grant = grantReader.get();
        if (service == GitService.RECEIVE_PACK) {
            grant.precheckPermission(Permission.WRITE, repositoryName);
        }
        return grant;
    }

    /** Version 2 defines no push. A client that asks for version 1 accepts version 0. */
    boolean isVersion2() {
        return service == GitService.UPLOAD_PACK && (":" + protocolParameters + ":").contains(":version=2:");
    }
}
