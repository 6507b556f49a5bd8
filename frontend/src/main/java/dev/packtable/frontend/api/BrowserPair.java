package dev.packtable.frontend.api;

import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;

/** The repository of a request, and the {@code source} in which its {@code revision} is resolved: by default the same. */
record BrowserPair(RepositoryBrowser target, RepositoryBrowser source, RepositoryBrowser combined) {
    /** {@code sourceName} is empty for no source. The caller must be able to read both repositories. */
    static BrowserPair open(ApiCall call, RepositoryAccess access, String sourceName) {
        RepositoryBrowser target = openBrowser(call, access, call.getRepositoryName());
        // A second read of the same repository could have other refs, or be in another pool.
        if (sourceName.isEmpty() || sourceName.equals(call.getRepositoryName().value())) {
            return new BrowserPair(target, target, target);
        }
        RepositoryBrowser source = openBrowser(call, access, new RepositoryName(sourceName));
        return new BrowserPair(target, source, target.combineWith(source));
    }

    private static RepositoryBrowser openBrowser(ApiCall call, RepositoryAccess access, RepositoryName name) {
        boolean waitsForPush = call.grant().quarantineId() != null;
        if (waitsForPush) {
            call.permit().releaseSlot();
        }
        Repository repository = access.openBrowsable(call.grant(), name);
        if (waitsForPush) {
            call.acquireSlot(Workload.CALLBACK);
        }
        return new RepositoryBrowser(repository, call.grant());
    }
}
