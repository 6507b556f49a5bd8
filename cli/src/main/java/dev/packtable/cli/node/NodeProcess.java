package dev.packtable.cli.node;

import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the processes of both roles have in common. */
final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    private NodeProcess() {}

    static PrometheusMeterRegistry createRegistry() {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        return registry;
    }

    /** Blocks until the process ends. SIGTERM and SIGINT close {@code components}, in order. */
    static void serveUntilTerminated(AutoCloseable... components) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, error) -> LOG.error("uncaught exception in thread {}", thread.getName(), error));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeAll(components), "shutdown"));
        Thread.currentThread().join();
    }

    private static void closeAll(AutoCloseable[] components) {
        LOG.info("stopping");
        for (AutoCloseable component : components) {
            try {
                component.close();
            } catch (Exception e) {
                LOG.error("cannot close {}", component.getClass().getSimpleName(), e);
            }
        }
        LOG.info("stopped");
    }
}
