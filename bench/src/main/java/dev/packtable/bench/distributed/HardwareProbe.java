package dev.packtable.bench.distributed;

import dev.packtable.bench.result.HardwareCosts;
import dev.packtable.testkit.pack.ObjectFormat;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.conscrypt.Conscrypt;

/** Measures the {@link HardwareCosts} of this machine in a few seconds. */
final class HardwareProbe {
    /** The largest TLS record. */
    private static final int RECORD_BYTES = 16 << 10;

    private static final int WRITE_BYTES = 256 << 10;
    private static final int MESSAGE_BYTES = 200;
    private static final int CONNECTION_COUNT = 100;

    /** Long enough for the JVM to compile the measured code. */
    private static final long CPU_NANOS_PER_COST = 1_000_000_000;

    private static final int CALLS_PER_BATCH = 100;

    private HardwareProbe() {}

    static HardwareCosts measureCosts(URI frontend) throws IOException {
        byte[] record = new byte[RECORD_BYTES];
        MessageDigest digest = ObjectFormat.createDigest();
        return new HardwareCosts(
                measureCpuNanos(() -> digest.update(record)) / RECORD_BYTES,
                measureCipherNanos(record) / RECORD_BYTES,
                measureSocketNanos(WRITE_BYTES) / WRITE_BYTES,
                measureSocketNanos(MESSAGE_BYTES) / 1e3,
                measureRoundTripNanos(new InetSocketAddress(frontend.getHost(), frontend.getPort())) / 1e3);
    }

    private static double measureCipherNanos(byte[] record) throws IOException {
        SecretKeySpec key = new SecretKeySpec(new byte[16], "AES");
        byte[] output = new byte[2 * record.length];
        AtomicLong sequence = new AtomicLong();
        try {
            // The JDK's cipher is 100 times slower until the optimizing compiler has reached it.
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding", Conscrypt.newProvider());
            return measureCpuNanos(() -> {
                try {
                    byte[] nonce = ByteBuffer.allocate(12)
                            .putLong(sequence.incrementAndGet())
                            .array();
                    cipher.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(128, nonce));
                    cipher.doFinal(record, 0, record.length, output);
                } catch (GeneralSecurityException e) {
                    throw new IllegalStateException(e);
                }
            });
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the CPU time of writing {@code byteCount} bytes over loopback, and of reading a reply of one byte. */
    private static double measureSocketNanos(int byteCount) throws IOException {
        double[] nanos = new double[1];
        try (ServerSocketChannel listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            Parallel.runAll(
                    () -> {
                        try (SocketChannel sender = SocketChannel.open(listener.getLocalAddress())) {
                            sender.setOption(StandardSocketOptions.TCP_NODELAY, true);
                            ByteBuffer data = ByteBuffer.allocateDirect(byteCount);
                            nanos[0] = measureCpuNanos(() -> {
                                sender.write(data.clear());
                                sender.read(data.clear().limit(1));
                            });
                        }
                    },
                    () -> {
                        try (SocketChannel receiver = listener.accept()) {
                            ByteBuffer data = ByteBuffer.allocateDirect(byteCount);
                            while (receiver.read(data) >= 0) {
                                if (!data.hasRemaining()) {
                                    receiver.write(data.clear().limit(1));
                                    data.clear();
                                }
                            }
                        }
                    });
        }
        return nanos[0];
    }

    private static double measureRoundTripNanos(InetSocketAddress address) throws IOException {
        long minNanos = Long.MAX_VALUE;
        for (int i = 0; i < CONNECTION_COUNT; i++) {
            try (SocketChannel channel = SocketChannel.open()) {
                long startNanos = System.nanoTime();
                channel.connect(address);
                minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
            }
        }
        return (double) minNanos;
    }

    /** Returns this thread's CPU time per call of {@code task} in the fastest batch. */
    private static double measureCpuNanos(Parallel.Task task) throws IOException {
        long minNanos = Long.MAX_VALUE;
        for (long totalNanos = 0; totalNanos < CPU_NANOS_PER_COST; ) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int i = 0; i < CALLS_PER_BATCH; i++) {
                task.run();
            }
            long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
            minNanos = Math.min(minNanos, nanos);
            totalNanos += nanos;
        }
        return (double) minNanos / CALLS_PER_BATCH;
    }
}
