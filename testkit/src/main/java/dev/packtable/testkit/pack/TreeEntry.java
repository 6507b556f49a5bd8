package dev.packtable.testkit.pack;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An entry of a tree. {@code idOffset} is the offset of its ID in the tree's content. */
public record TreeEntry(String mode, ObjectId id, int idOffset) {
    public static final String TREE_MODE = "40000";
    public static final String FILE_MODE = "100644";

    public static void append(ByteArrayOutputStream tree, String mode, String name, ObjectId id) {
        tree.writeBytes((mode + ' ' + name + '\0').getBytes(ISO_8859_1));
        tree.writeBytes(id.toByteArray());
    }

    public static List<TreeEntry> parseAll(byte[] tree) {
        String text = new String(tree, ISO_8859_1);
        List<TreeEntry> entries = new ArrayList<>();
        for (int offset = 0; offset < tree.length; ) {
            String mode = text.substring(offset, text.indexOf(' ', offset));
            int idOffset = text.indexOf('\0', offset) + 1;
            offset = idOffset + ObjectFormat.ID_LENGTH;
            entries.add(new TreeEntry(mode, ObjectId.fromRaw(Arrays.copyOfRange(tree, idOffset, offset)), idOffset));
        }
        return entries;
    }
}
