package dev.packtable.store.graph;

import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/**
 * An append-only list of graph nodes. The first nodes stay parsed, and the others are serialized to scratch space.
 * Threads may read at once while none appends.
 */
public final class GraphNodeList extends AbstractList<GraphNode> implements RandomAccess {
    private static final int MAX_BLOCK_BYTES = 16 << 20;

    private final ScratchSpace scratch;
    private final List<GraphNode> parsedNodes = new ArrayList<>();
    private final List<ByteBuffer> blocks = new ArrayList<>();

    /** For each serialized node, the index of its block in the high half, and the offset of its length in the low half. */
    private final LongBuffer addresses;

    private long nodeBytes;

    public GraphNodeList(ScratchSpace scratch, int capacity) {
        addresses = scratch.allocateLongs(capacity);
        this.scratch = scratch;
    }

    @Override
    public boolean add(GraphNode node) {
        int length = node.getSerializedSize();
        nodeBytes += length;
        if (!scratch.getRuntime().exceeds(Threshold.PARSED_NODE_BYTES, nodeBytes)) {
            return parsedNodes.add(node);
        }
        int recordBytes = Integer.BYTES + length;
        if (blocks.isEmpty() || blocks.getLast().remaining() < recordBytes) {
            blocks.add(scratch.allocateBytes(Math.max(recordBytes, (int) Math.min(nodeBytes, MAX_BLOCK_BYTES))));
        }
        ByteBuffer block = blocks.getLast();
        addresses.put(((long) (blocks.size() - 1) << Integer.SIZE) | block.position());
        block.putInt(length).put(node.toByteArray());
        return true;
    }

    @Override
    public GraphNode get(int index) {
        if (index < parsedNodes.size()) {
            return parsedNodes.get(index);
        }
        long address = addresses.get(index - parsedNodes.size());
        ByteBuffer block = blocks.get((int) (address >>> Integer.SIZE));
        int offset = (int) address;
        return Codecs.parseRecord(
                GraphNode.parser(),
                UnsafeByteOperations.unsafeWrap(block.slice(offset + Integer.BYTES, block.getInt(offset))));
    }

    @Override
    public int size() {
        return parsedNodes.size() + addresses.position();
    }

    /** Returns a view of the nodes at {@code indexes}. */
    List<GraphNode> selectNodes(int[] indexes) {
        return new AbstractList<>() {
            @Override
            public GraphNode get(int i) {
                return GraphNodeList.this.get(indexes[i]);
            }

            @Override
            public int size() {
                return indexes.length;
            }
        };
    }
}
