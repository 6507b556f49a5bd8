package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The {@link Transport} of a client. Small requests all use the control thread, so that they share its wake-ups. Above
 * about 80 MB/s, content uses a second set of connections on the content threads.
 */
public final class ClientTransport implements Transport {
    private final Transport singleThreaded;
    private final Transport multiThreaded;
    private final BulkTrafficDetector detector = new BulkTrafficDetector(System.nanoTime());

    public ClientTransport(NettyTransport transport) {
        singleThreaded = transport.copyOntoControlThread();
        multiThreaded = transport;
    }

    @Override
    public CompletableFuture<Reply> call(NodeRecord node, Request request, Duration timeout) {
        if (TrafficClass.of(request) == TrafficClass.CONTROL) {
            return singleThreaded.call(node, request, timeout);
        }
        detector.recordBytes(request.getSerializedSize(), System.nanoTime());
        Transport transport = detector.isBulk(System.nanoTime()) ? multiThreaded : singleThreaded;
        return transport.call(node, request, timeout).thenApply(reply -> {
            reply.attachments().forEach(attachment -> detector.recordBytes(attachment.size(), System.nanoTime()));
            return reply;
        });
    }

    @Override
    public void send(NodeRecord node, Request request) {
        singleThreaded.send(node, request);
    }
}
