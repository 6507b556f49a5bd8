package dev.packtable.frontend.api;

import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RequestCpu;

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
        if (call.grant().quarantineId() == null) {
            return new RepositoryBrowser(access.openBrowsable(call.grant(), name), call.grant());
        }
        // This waits for the front end of the push, which may have failed.
        call.permit().releaseSlot();
        Repository repository = RequestCpu.callWithoutCpuPermit(() -> {
            Repository opened = access.openBrowsable(call.grant(), name);
            call.acquireSlot(Workload.CALLBACK);
            return opened;
        });
        return new RepositoryBrowser(repository, call.grant());
    }
}
