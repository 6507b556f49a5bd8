package dev.packtable.cluster;

import dev.packtable.cluster.proto.Hello;
import dev.packtable.cluster.rpc.Credentials;
import dev.packtable.cluster.rpc.LocalIdentity;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a process's credentials, and applies changed TLS files to its new connections. Thread-safe. */
final class CredentialLoader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialLoader.class);
    private static final int RELOAD_PERIOD_SECONDS = 2;

    private final NetworkConfig config;
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("table-certificates").factory());
    private volatile Credentials credentials;
    private volatile long expirySeconds;
    private @Nullable TlsMaterial loaded;
    private String lastError = "";

    /** Throws {@link IllegalArgumentException} if the TLS files are unusable. */
    CredentialLoader(NetworkConfig config, MeterRegistry meters) {
        this.config = config;
        credentials = new Credentials(config.clusterSecrets(), null, null);
        TlsConfig files = config.tls();
        if (files != null) {
            loadIfChanged(files);
            Gauge.builder("packtable.certificate.expiry.timestamp.seconds", () -> expirySeconds)
                    .tag("certificate", "cluster")
                    .register(meters);
            var _ = reloader.scheduleWithFixedDelay(
                    () -> reload(files), RELOAD_PERIOD_SECONDS, RELOAD_PERIOD_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** {@code nodeId} is empty for a client. */
    LocalIdentity createIdentity(String nodeId) {
        return new LocalIdentity(Hello.newBuilder().setNodeId(nodeId).build(), () -> credentials);
    }

    private boolean loadIfChanged(TlsConfig files) {
        try {
            TlsMaterial material = TlsMaterial.read(files);
            if (Objects.equals(material, loaded)) {
                return false;
            }
            Credentials created = material.createCredentials(config.clusterSecrets());
            expirySeconds = material.computeExpirySeconds();
            credentials = created;
            loaded = material;
            return true;
        } catch (IOException | CertificateException | RuntimeException e) {
            throw new IllegalArgumentException("cannot use " + files + ": " + e.getMessage(), e);
        }
    }

    private void reload(TlsConfig files) {
        try {
            if (loadIfChanged(files)) {
                LOG.info("reloaded the cluster certificate {}", files.certificateChain());
            }
            lastError = "";
        } catch (IllegalArgumentException e) {
            String error = String.valueOf(e.getMessage());
            if (!error.equals(lastError)) {
                LOG.warn("keeping the previous cluster certificate: {}", error);
            }
            lastError = error;
        }
    }

    @Override
    public void close() {
        reloader.close();
    }
}
