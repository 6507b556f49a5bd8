package dev.packtable.frontend;

import dev.packtable.frontend.access.Authenticator;
import dev.packtable.frontend.access.ForgeClient;
import dev.packtable.frontend.access.LfsServer;
import dev.packtable.frontend.access.PackUrlSigner;
import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.access.SshAuthorizer;
import dev.packtable.frontend.access.TokenSigner;
import dev.packtable.frontend.access.TransferFence;
import dev.packtable.frontend.admission.AdmissionController;
import dev.packtable.frontend.affinity.AffinityService;
import dev.packtable.frontend.api.ApiRoutes;
import dev.packtable.frontend.http.HttpServer;
import dev.packtable.frontend.http.Route;
import dev.packtable.frontend.http.Router;
import dev.packtable.frontend.http.ServerCertificate;
import dev.packtable.frontend.protocol.GitProtocol;
import dev.packtable.frontend.request.Heartbeats;
import dev.packtable.frontend.request.RequestTracker;
import dev.packtable.frontend.smarthttp.LfsRoutes;
import dev.packtable.frontend.smarthttp.SmartHttpRoutes;
import dev.packtable.frontend.smarthttp.StaticPackRoute;
import dev.packtable.frontend.ssh.GitSshServer;
import dev.packtable.frontend.ssh.SshKeyStore;
import dev.packtable.frontend.ssh.SshServices;
import dev.packtable.frontend.usage.UsageService;
import dev.packtable.store.MemoryPool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running front end. Thread-safe. */
public final class FrontendServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FrontendServer.class);
    private static final Duration CERTIFICATE_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final FrontendConfig config;
    private final RequestTracker tracker;
    private final UsageService usage;
    private final AffinityService affinity;
    private final List<Route> routes = new ArrayList<>();
    private final HttpServer httpServer;
    private final @Nullable GitSshServer sshServer;
    private final AtomicBoolean isDraining = new AtomicBoolean();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("frontend-timer").daemon().factory());

    private FrontendServer(FrontendConfig config, FrontendServices services) throws IOException {
        this.config = config;
        FrontendLimits limits = config.limits();
        ServerCertificate certificate = config.tls() == null
                ? null
                : new ServerCertificate(
                        config.tls().certificateChainFile(), config.tls().privateKeyFile());
        MemoryPool memory = services.store().getMemory();
        usage = new UsageService(services.metadata());
        tracker = new RequestTracker(
                services.registry(),
                memory,
                limits.admission().maxRequestBytes(),
                usage.getReports(),
                config.hasAccessLog());
        Heartbeats heartbeats = new Heartbeats();
        AdmissionController admission =
                new AdmissionController(limits.admission(), memory, usage.getRateLimits(), services.registry());
        TokenSigner signer = new TokenSigner(config.tokenSigningKey());
        Authenticator authenticator =
                new Authenticator(config.adminToken(), signer, new TransferFence(services.metadata()));
        RepositoryAccess access = new RepositoryAccess(services.store());
        ForgeClient forge = new ForgeClient(signer, ForgeClient.DEFAULT_TIMEOUT);
        PushAuthorizer pushAuthorizer = new PushAuthorizer(config.forge().preReceiveUrl(), forge);
        LfsServer lfs = new LfsServer(config.forge().lfsUrl(), access, forge);
        PackUrlSigner packUrlSigner = new PackUrlSigner(config.tokenSigningKey());
        GitProtocol protocol = new GitProtocol(
                access,
                pushAuthorizer,
                admission,
                heartbeats,
                limits.advertisementCacheBytes(),
                packUrlSigner,
                config.packBaseUrl());
        SshKeyStore sshKeys = new SshKeyStore(services.metadata(), services.store());
        RequestStatistics statistics = new RequestStatistics(services.registry());
        affinity = new AffinityService(
                config.affinity(),
                services.store(),
                services.metadata(),
                new AffinityService.Status(services.isReady(), admission.getShedder()::isOverloaded),
                limits.clientTimeout(),
                services.registry());

        routes.addAll(new SmartHttpRoutes(authenticator, protocol, affinity.getForwarder()).listRoutes());
        routes.addAll(new ApiRoutes(authenticator, admission)
                .listRoutes(
                        services.store(),
                        access,
                        pushAuthorizer,
                        sshKeys,
                        services.metadata(),
                        heartbeats,
                        usage,
                        services.registry()));
        routes.addAll(new LfsRoutes(authenticator, admission, lfs).listRoutes());
        routes.add(new StaticPackRoute(services.store(), admission, packUrlSigner).createRoute());
        routes.addAll(new OperatorRoutes(
                        services,
                        authenticator,
                        new StatusPage(services, statistics, new UsageTables(usage), admission.getShedder()),
                        isDraining::get,
                        affinity.getInstanceId())
                .listRoutes());
        // SSH listens first, so that /readyz cannot succeed while the SSH port still refuses connections.
        sshServer = config.ssh() == null
                ? null
                : new GitSshServer(
                        createSshOptions(config.ssh(), limits),
                        sshKeys,
                        new SshServices(
                                protocol,
                                lfs,
                                new SshAuthorizer(config.forge().sshAuthorizationUrl(), forge, services.store())),
                        tracker);
        try {
            httpServer = new HttpServer(
                    createHttpOptions(config, certificate),
                    new Router(routes, tracker),
                    admission.getShedder()::admitConnection);
        } catch (IOException | RuntimeException e) {
            Optional.ofNullable(sshServer).ifPresent(GitSshServer::close);
            throw e;
        }
        affinity.startRefreshing(httpServer.getPort(), certificate);
        usage.startTasks(tracker::reportActiveUsage);
        scheduleTask(
                () -> {
                    heartbeats.sendDue();
                    tracker.chargeLongTasks();
                    admission.runControlLoop(Math.max(httpServer.getConnectionCount(), tracker.getActiveCount()));
                },
                AdmissionController.CONTROL_INTERVAL);
        scheduleTask(statistics::recordSample, RequestStatistics.SAMPLE_INTERVAL);
        if (certificate != null) {
            scheduleTask(certificate::reloadIfChanged, CERTIFICATE_CHECK_INTERVAL);
        }
    }

    /** Returns once the front end is listening. */
    public static FrontendServer start(FrontendConfig config, FrontendServices services) throws IOException {
        return new FrontendServer(config, services);
    }

    public int getHttpPort() {
        return httpServer.getPort();
    }

    public OptionalInt getSshPort() {
        return sshServer == null ? OptionalInt.empty() : OptionalInt.of(sshServer.getPort());
    }

    List<Route> listRoutes() {
        return routes;
    }

    /**
     * Drains and stops within the drain timeout. {@code /readyz} fails at once. New connections are accepted for the
     * drain delay, and running requests get the rest of the timeout. The services stay open.
     */
    @Override
    public void close() {
        if (isDraining.getAndSet(true)) {
            return;
        }
        long startNanos = System.nanoTime();
        long timeoutNanos = config.drainTimeout().toNanos();
        affinity.stopReceiving();
        httpServer.disableKeepAlive();
        waitUntil(() -> System.nanoTime() - startNanos >= config.drainDelay().toNanos(), startNanos + timeoutNanos);
        httpServer.stopAccepting();
        Optional.ofNullable(sshServer).ifPresent(GitSshServer::stopAccepting);
        waitUntil(
                () -> tracker.getActiveCount() == 0 && (sshServer == null || !sshServer.hasActiveClients()),
                startNanos + timeoutNanos);
        httpServer.close();
        Optional.ofNullable(sshServer).ifPresent(GitSshServer::close);
        timer.shutdownNow();
        affinity.close();
        usage.close();
    }

    private static HttpServer.Options createHttpOptions(
            FrontendConfig config, @Nullable ServerCertificate certificate) {
        FrontendLimits limits = config.limits();
        return new HttpServer.Options(
                config.httpAddress(),
                certificate,
                limits.ioThreadCount(),
                limits.maxConnections(),
                limits.clientTimeout());
    }

    private static GitSshServer.Options createSshOptions(FrontendConfig.Ssh ssh, FrontendLimits limits) {
        return new GitSshServer.Options(
                ssh.address(), ssh.hostKeyFile(), limits.getMaxSshConnections(), limits.clientTimeout());
    }

    private void scheduleTask(Runnable task, Duration interval) {
        // The executor would silently stop repeating a task that throws.
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.error("a periodic task of the front end failed", e);
            }
        };
        var _ = timer.scheduleWithFixedDelay(guardedTask, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void waitUntil(BooleanSupplier condition, long deadlineNanos) {
        while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }
}
