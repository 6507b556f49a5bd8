package dev.packtable.cluster.node;

import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.content.ContentService;
import dev.packtable.cluster.placement.GroupSplitPlanner;
import dev.packtable.cluster.placement.MapEditor;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.ZoneTolerance;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RequestHandler;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.rpc.TrafficClass;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.UnknownFields;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.table.ClusterVersion;
import io.micrometer.core.instrument.Counter;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes each request to the part of a {@link Node} that serves it, and turns failures into replies. */
public final class RequestDispatcher implements RequestHandler {
    private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);
    private static final CompletableFuture<Reply> OK = CompletableFuture.completedFuture(Reply.OK);

    private final Node node;
    private final ContentService contentService;
    private final LeaderForwarder forwarder;
    private final Map<Request.BodyCase, Counter> requestCounters = new EnumMap<>(Request.BodyCase.class);

    public RequestDispatcher(Node node) {
        this.node = node;
        NodeContext context = node.context;
        forwarder = new LeaderForwarder(node.peers);
        contentService = new ContentService(
                node.content,
                node.statistics,
                context.scheduler(),
                context.workers(),
                context.readers(),
                context.settings().requestBudgetBytes(),
                context.meters());
        for (Request.BodyCase kind : Request.BodyCase.values()) {
            requestCounters.put(
                    kind,
                    context.meters()
                            .counter(
                                    "packtable.node.requests",
                                    "kind",
                                    kind.name().toLowerCase(Locale.ROOT)));
        }
    }

    @Override
    public CompletableFuture<Reply> handle(Request request) {
        requireNonNull(requestCounters.get(request.getBodyCase())).increment();
        try {
            checkClusterId(request);
            checkSupported(request);
            CompletableFuture<Reply> reply = TrafficClass.of(request) == TrafficClass.CONTENT
                    ? contentService.handle(request)
                    : dispatch(request);
            return reply.exceptionally(failure -> createErrorReply(request, Futures.unwrap(failure)));
        } catch (RuntimeException e) {
            return CompletableFuture.completedFuture(createErrorReply(request, e));
        }
    }

    /** A process that does not know its cluster's ID learns it from a ping, or from the operator who recovers it. */
    private void checkClusterId(Request request) {
        long ownId = (request.hasPing() ? node.getNewestMap() : node.content.getMap()).getClusterId();
        long senderId = request.getClusterId();
        if (senderId == ownId) {
            return;
        }
        if (senderId != 0 && ownId != 0) {
            throw new RpcException(
                    Status.NOT_SENT, "the address belongs to cluster %016x, not %016x".formatted(ownId, senderId));
        }
        if (!request.hasPing() && !request.hasRecoverTablet()) {
            throw RpcException.ofRefusal("the sender or the node has not learned the cluster's ID yet");
        }
    }

    /** Refuses a request before it has any effect if a part of it would be ignored. A ping only informs, so it may have more. */
    private static void checkSupported(Request request) {
        UnknownFields.checkAbsent(
                request,
                switch (request.getBodyCase()) {
                    case RAFT -> request.getRaft();
                    case CONFIRM_TERM -> request.getConfirmTerm();
                    case READ_INDEX -> request.getReadIndex();
                    case JOIN_GROUP -> request.getJoinGroup();
                    case METADATA_READ -> request.getMetadataRead();
                    // Only a leader that has room for the write parses it.
                    case METADATA_WRITE -> request;
                    case WRITE_CELLS -> request.getWriteCells();
                    case READ_CELLS -> request.getReadCells();
                    case READ_ROWS -> request.getReadRows();
                    case SCAN_KEYS -> request.getScanKeys();
                    case CHECK_CELLS -> request.getCheckCells();
                    case PULL_HINTS -> request.getPullHints();
                    case REGISTER_NODE -> request.getRegisterNode();
                    case RECOVER_TABLET -> request.getRecoverTablet();
                    case PING, REMOVE_NODE, ABANDON_NODE, RAISE_CLUSTER_VERSION, SPLIT_METADATA, BODY_NOT_SET ->
                        request;
                });
        request.getMetadataRead().getQueriesList().forEach(query -> UnknownFields.checkAbsent(query, query.getRange()));
        request.getWriteCells().getCellsList().forEach(UnknownFields::checkAbsent);
    }

    private CompletableFuture<Reply> dispatch(Request request) {
        long groupId = request.getTabletId();
        if (request.getAcceptsFollower() && request.hasMetadataWrite()) {
            Optional<String> leaderId = node.raft.probeRemoteLeader(groupId);
            if (leaderId.isPresent()) {
                // The reply to a failure reads the state of the group.
                return forwarder
                        .forward(leaderId.get(), request)
                        .whenCompleteAsync((_, _) -> {}, node.context.scheduler());
            }
        }
        return switch (request.getBodyCase()) {
            case RAFT -> {
                node.raft.receive(groupId, request.getRaft());
                yield OK;
            }
            case CONFIRM_TERM -> {
                node.raft.confirmTerm(groupId, request.getConfirmTerm());
                yield OK;
            }
            case JOIN_GROUP -> {
                Tablet tablet = node.content.getMap().findTablet(groupId);
                if (tablet == null) {
                    // The status INVALID would tell the sender that it has been removed.
                    throw RpcException.ofRefusal("this node's tablet map does not have group " + groupId + " yet");
                }
                node.raft.admitMember(tablet, request.getJoinGroup());
                yield OK;
            }
            case READ_INDEX ->
                node.raft
                        .getReadIndex(groupId, request.getReadIndex())
                        .thenApply(index -> Reply.of(Response.newBuilder().setReadIndex(index)));
            case METADATA_READ ->
                node.raft
                        .read(groupId, request.getMetadataRead(), request.getAcceptsFollower())
                        .thenApply(result -> Reply.of(Response.newBuilder()
                                .setMetadataRead(result)
                                .setLeaderId(node.raft.findLeaderId(groupId).orElse(""))));
            case METADATA_WRITE -> {
                Response.Builder response =
                        Response.newBuilder().setPendingWriteCount(node.raft.getPendingWriteCount(groupId));
                yield node.raft
                        .write(groupId, request.getMetadataWrite())
                        .thenApply(outcome -> Reply.of(response.setWriteOutcome(outcome)));
            }
            case PING ->
                CompletableFuture.completedFuture(Reply.of(
                        Response.newBuilder().setPong(node.answerPing(request.getPing(), request.getClusterId()))));
            case REGISTER_NODE -> updateMap(editor -> editor.registerNode(request.getRegisterNode()));
            case RAISE_CLUSTER_VERSION -> raiseClusterVersion(request.getRaiseClusterVersion());
            case SPLIT_METADATA ->
                updateMap(editor -> GroupSplitPlanner.requestSplit(editor, request.getSplitMetadata()));
            case ABANDON_NODE -> removeNode(request, request.getAbandonNode(), MapEditor::abandonNode);
            case REMOVE_NODE -> removeNode(request, request.getRemoveNode(), MapEditor::drainNode);
            case RECOVER_TABLET ->
                new TabletRecovery(node, request).recoverTablet().thenApply(_ -> createMapReply());
            default -> throw new IllegalArgumentException("request " + request.getBodyCase() + " is not supported");
        };
    }

    /** Checks the zones against the map that it changes, so that concurrent removals cannot empty a zone together. */
    private CompletableFuture<Reply> removeNode(Request request, String nodeId, BiConsumer<MapEditor, String> removal) {
        return updateMap(editor -> {
            removal.accept(editor, nodeId);
            if (editor.getBase().isEnabled(ClusterVersion.V4) && !request.getAcceptsFewerZones()) {
                new ZoneTolerance(editor.getBase()).checkRemoval(nodeId);
            }
        });
    }

    private CompletableFuture<Reply> raiseClusterVersion(int version) {
        if (version > node.context.settings().software().getMaxClusterVersion()) {
            throw new IllegalArgumentException(
                    "node " + node.context.getNodeId() + " does not support cluster version " + version);
        }
        return updateMap(editor -> editor.raiseClusterVersion(version));
    }

    private CompletableFuture<Reply> updateMap(Consumer<MapEditor> edit) {
        return node.controller.updateMap(edit).thenApply(_ -> createMapReply());
    }

    private Reply createMapReply() {
        return Reply.of(Response.newBuilder().setMap(node.content.getMap().getRecord()));
    }

    /** The reply has what the caller needs to route its retry: this node's map epoch and the group's leader. */
    private Reply createErrorReply(Request request, Throwable failure) {
        Status status = switch (failure) {
            case RpcException expected -> expected.getStatus();
            case IllegalArgumentException _ -> Status.INVALID;
            case StorageException _, RejectedExecutionException _ -> Status.INDETERMINATE;
            default -> {
                LOG.error("request {} failed", request.getBodyCase(), failure);
                yield Status.INDETERMINATE;
            }
        };
        Response.Builder response = Response.newBuilder()
                .setStatus(status)
                .setError(String.valueOf(failure.getMessage()))
                .setMapEpoch(node.content.getMap().getEpoch());
        if (status != Status.NOT_SENT && TrafficClass.of(request) == TrafficClass.CONTROL) {
            node.raft.findLeaderId(request.getTabletId()).ifPresent(response::setLeaderId);
        }
        return Reply.of(response);
    }
}
