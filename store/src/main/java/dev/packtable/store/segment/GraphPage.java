package dev.packtable.store.segment;

import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.RecordPage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** The format of a page of graph nodes, which are sorted by number. */
public final class GraphPage {
    /** Pages are small, because a request needs few nodes from each. */
    static final int TARGET_BYTES = 16 << 10;

    private static final int NUMBER_COLUMN = 1;
    private static final int MAX_OVERHEAD_BYTES = 5 * Integer.BYTES;

    private GraphPage() {}

    /** Returns an upper bound of what {@code node} adds to a page, and of the size of a page with only that node. */
    public static int getMaxAddedBytes(GraphNode node) {
        return node.getSerializedSize() + MAX_OVERHEAD_BYTES;
    }

    static void appendNode(RecordPage.Builder page, GraphNode node) {
        page.addRow(page.getOffset(), node.getNumber());
        page.append(ByteBuffer.wrap(node.toByteArray()));
    }

    /** The concatenation of {@code parts} is the page. */
    public static GraphNode parseNode(List<byte[]> parts, int number) {
        RecordPage page = joinPage(parts);
        int row = page.findFirstRow(i -> page.getInt(i, NUMBER_COLUMN) >= number);
        if (row == page.getRowCount() || page.getInt(row, NUMBER_COLUMN) != number) {
            throw new IllegalStateException("object number " + number + " has no graph node");
        }
        return Codecs.parseRecord(GraphNode.parser(), page.getRecord(row));
    }

    /** Like {@link #parseNode}, for every node of the page. */
    public static List<GraphNode> parseNodes(List<byte[]> parts) {
        RecordPage page = joinPage(parts);
        return IntStream.range(0, page.getRowCount())
                .mapToObj(row -> Codecs.parseRecord(GraphNode.parser(), page.getRecord(row)))
                .toList();
    }

    private static RecordPage joinPage(List<byte[]> parts) {
        return new RecordPage(parts.size() == 1 ? parts.getFirst() : joinParts(parts));
    }

    private static byte[] joinParts(List<byte[]> parts) {
        ByteBuffer page =
                ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
        parts.forEach(page::put);
        return page.array();
    }
}
