package dev.packtable.frontend.affinity;

import org.jspecify.annotations.Nullable;

/**
 * What a front end tells the others of its zone. See docs/storage-format.md.
 *
 * @param instanceId public, and new for each process; it shows that the address still leads to that process
 * @param secret known only to readers of the table; it marks a request as forwarded
 * @param certificateSha256 of the HTTPS certificate, in hexadecimal; null for plain HTTP
 */
record Registration(
        String host,
        int port,
        String instanceId,
        String secret,
        @Nullable String certificateSha256) {
    String formatAddress() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return formatAddress();
    }
}
