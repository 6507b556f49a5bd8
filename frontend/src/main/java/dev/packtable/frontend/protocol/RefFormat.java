package dev.packtable.frontend.protocol;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which refs a listing has, and how it shows them. Equal formats give equal bytes for one repository version. */
sealed interface RefFormat {
    /** The advertisement of protocol v0. Only upload-pack shows HEAD and peeled tags. */
    record Version0(GitService service, String capabilities) implements RefFormat {}

    /**
     * The answer to {@code ls-refs}.
     *
     * @param prefixes in order, and none is a prefix of another
     */
    record Version2(List<String> prefixes, boolean showSymrefs, boolean showPeeled, boolean showUnborn)
            implements RefFormat {
        static Version2 parse(PacketReader reader) throws IOException {
            Set<String> flags = new HashSet<>();
            List<String> prefixes = new ArrayList<>();
            reader.readArguments(line -> {
                switch (ProtocolLines.getKeyword(line)) {
                    case "ref-prefix" -> prefixes.add(ProtocolLines.getArgument(line));
                    case "symrefs", "peel", "unborn" -> flags.add(line);
                    default -> throw ProtocolLines.createSyntaxError("unexpected line", line);
                }
            });
            return new Version2(
                    removeOverlaps(prefixes),
                    flags.contains("symrefs"),
                    flags.contains("peel"),
                    flags.contains("unborn"));
        }

        private static List<String> removeOverlaps(List<String> prefixes) {
            Collections.sort(prefixes);
            List<String> disjoint = new ArrayList<>();
            for (String prefix : prefixes) {
                if (disjoint.isEmpty() || !prefix.startsWith(disjoint.getLast())) {
                    disjoint.add(prefix);
                }
            }
            return disjoint.isEmpty() ? List.of("") : disjoint;
        }
    }
}
