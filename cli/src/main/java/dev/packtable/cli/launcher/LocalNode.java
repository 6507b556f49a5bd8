package dev.packtable.cli.launcher;

import java.net.URI;

/**
 * One entry of {@code cluster.json}.
 *
 * @param pid the node's latest process, which may have ended; 0 before the first start
 */
public record LocalNode(String id, Role role, long pid, URI url, String dataDir) {
    static final String HOST = "127.0.0.1";

    LocalNode withPid(long newPid) {
        return new LocalNode(id, role, newPid, url, dataDir);
    }

    LocalNode withScheme(String scheme) {
        return new LocalNode(id, role, pid, URI.create(scheme + "://" + formatHttpAddress()), dataDir);
    }

    String formatHttpAddress() {
        return HOST + ":" + url.getPort();
    }

    /** Returns the address of a storage node's RPC server or of a front end's SSH server. */
    String formatSecondAddress() {
        return HOST + ":" + (url.getPort() + 1);
    }
}
