package dev.packtable.store.pack;

import dev.packtable.store.format.PackHeader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The destination of a pack's entries. It knows which objects it has received, and at which offsets. Not thread-safe. */
final class PackOutput {
    private final OutputStream output;
    private final List<PackOffsets> offsetsOfEarlierPlans = new ArrayList<>();
    private PackOffsets offsets;
    private long position = PackHeader.BYTES;
    private boolean isAtEntryBoundary = true;

    PackOutput(OutputStream output, PackPlan plan) {
        this.output = output;
        offsets = plan.createOffsets();
    }

    /** Continues with {@code plan}, whose objects must be those of {@link #listUnwritten}. */
    void replacePlan(PackPlan plan) {
        offsetsOfEarlierPlans.add(offsets);
        offsets = plan.createOffsets();
    }

    /** Returns the offset of the next byte in the pack. */
    long getPosition() {
        return position;
    }

    /** Returns false if a failed read or write has left an entry incomplete. */
    boolean isAtEntryBoundary() {
        return isAtEntryBoundary;
    }

    void setAtEntryBoundary(boolean isAtEntryBoundary) {
        this.isAtEntryBoundary = isAtEntryBoundary;
    }

    void addEntry(int number, long offset) {
        offsets.addEntry(number, offset);
    }

    boolean isWritten(int number) {
        return findOffsets(number).isWritten(number);
    }

    /** Returns the offset of a written base, or {@link PackOffsets#UNKNOWN}. */
    long getOffset(int number) {
        return findOffsets(number).getOffset(number);
    }

    RoaringBitmap listUnwritten() {
        return offsets.listUnwritten();
    }

    /** Writes the remaining bytes of {@code bytes} without changing its position. */
    void write(ByteBuffer bytes) throws IOException {
        boolean wasAtEntryBoundary = isAtEntryBoundary;
        isAtEntryBoundary = false;
        if (bytes.hasArray()) {
            output.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
        } else {
            Channels.newChannel(output).write(bytes.duplicate());
        }
        position += bytes.remaining();
        isAtEntryBoundary = wasAtEntryBoundary;
    }

    private PackOffsets findOffsets(int number) {
        for (PackOffsets earlier : offsetsOfEarlierPlans) {
            if (earlier.isWritten(number)) {
                return earlier;
            }
        }
        return offsets;
    }
}
