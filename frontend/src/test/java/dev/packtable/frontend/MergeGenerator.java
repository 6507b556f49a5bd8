package dev.packtable.frontend;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Generates the branches {@code SEED/ours} and {@code SEED/theirs} as input for {@code git fast-import}. */
final class MergeGenerator {
    private static final List<String> DIRECTORIES = List.of("", "a/", "a/s/", "b/", "b/s/", "c/", "d/", "f1/");
    private static final List<String> ATTRIBUTES =
            List.of("merge=binary", "-merge", "binary", "merge", "merge=union", "merge=custom", "-diff", "!merge");
    private static final String REGULAR_MODE = "100644";
    private static final String LINK_MODE = "120000";

    private record File(String mode, List<String> lines) {}

    private final int seed;
    private final SplittableRandom random;
    private final String lineEnd;
    private final int distinctLineCount;
    private final StringBuilder commands = new StringBuilder();
    private int commitCount;

    MergeGenerator(int seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        lineEnd = random.nextInt(8) == 0 ? "\r\n" : "\n";
        distinctLineCount = selectElement(List.of(3, 12, 10_000, 10_000));
    }

    String generateCommands() {
        Map<String, File> ours = new TreeMap<>();
        for (int i = random.nextInt(2, 10); i > 0; i--) {
            addFile(ours);
        }
        if (random.nextInt(4) == 0) {
            addAttributes(ours);
        }
        String ourTip = writeCommit("root", ours);
        String theirTip = ourTip;
        Map<String, File> theirs = new TreeMap<>(ours);
        for (int round = selectElement(List.of(0, 0, 0, 1, 1, 2)); round > 0; round--) {
            Map<String, File> base = new TreeMap<>(ours);
            String ourBase = writeCommit("our-base" + round, changeFiles(ours), ourTip);
            String theirBase = writeCommit("their-base" + round, changeFiles(theirs), theirTip);
            Map<String, File> merged = resolveMerge(base, ours, theirs);
            theirs = random.nextBoolean() ? new TreeMap<>(merged) : resolveMerge(base, ours, theirs);
            ours = merged;
            ourTip = writeCommit("our-merge" + round, ours, ourBase, theirBase);
            theirTip = writeCommit("their-merge" + round, theirs, theirBase, ourBase);
        }
        writeCommit("ours", changeFiles(ours), ourTip);
        writeCommit("theirs", changeFiles(theirs), theirTip);
        return commands.toString();
    }

    private Map<String, File> changeFiles(Map<String, File> files) {
        for (int i = random.nextInt(1, 4); i > 0 && !files.isEmpty(); i--) {
            String path = selectElement(List.copyOf(files.keySet()));
            switch (random.nextInt(16)) {
                case 0, 1 -> addFile(files);
                case 2 -> files.remove(path);
                case 3, 4, 5 -> moveFile(files, path, generatePath());
                case 6, 7 -> moveDirectory(files, path.substring(0, path.lastIndexOf('/') + 1));
                case 8 -> {
                    switch (random.nextInt(3)) {
                        case 0 -> addAttributes(files);
                        case 1 ->
                            files.put(path, new File("100755", files.get(path).lines()));
                        default ->
                            putFile(files, generatePath(), new File(LINK_MODE, List.of("target" + random.nextInt(2))));
                    }
                }
                default -> files.put(path, editFile(files.get(path)));
            }
        }
        return files;
    }

    /** Takes each path from the side that changed it, or from a random side if both did. */
    private Map<String, File> resolveMerge(Map<String, File> base, Map<String, File> ours, Map<String, File> theirs) {
        Map<String, File> union = new TreeMap<>(ours);
        union.putAll(theirs);
        Map<String, File> merged = new TreeMap<>();
        for (String path : union.keySet()) {
            boolean usesTheirs = Objects.equals(base.get(path), ours.get(path))
                    || (!Objects.equals(base.get(path), theirs.get(path)) && random.nextBoolean());
            File file = (usesTheirs ? theirs : ours).get(path);
            if (file != null) {
                putFile(merged, path, file);
            }
        }
        return merged;
    }

    private void addFile(Map<String, File> files) {
        File file;
        if (files.isEmpty() || random.nextBoolean()) {
            int lineCount = selectElement(List.of(0, 4, 8, 20, 20, 40, 300));
            file = new File(
                    REGULAR_MODE,
                    IntStream.range(0, lineCount).mapToObj(_ -> generateLine()).toList());
        } else {
            file = selectElement(List.copyOf(files.values()));
        }
        putFile(files, generatePath(), random.nextInt(3) == 0 ? file : editFile(file));
    }

    private void addAttributes(Map<String, File> files) {
        String rule = selectElement(List.of("*", "f[0-3]", "s/*")) + " " + selectElement(ATTRIBUTES) + "\n";
        putFile(files, selectElement(List.of("", "", "a/")) + ".gitattributes", new File(REGULAR_MODE, List.of(rule)));
    }

    private void moveDirectory(Map<String, File> files, String prefix) {
        String newPrefix = selectElement(DIRECTORIES);
        for (String path : List.copyOf(files.keySet())) {
            if (path.startsWith(prefix) && files.containsKey(path)) {
                moveFile(files, path, newPrefix + path.substring(prefix.length()));
            }
        }
    }

    private void moveFile(Map<String, File> files, String path, String newPath) {
        File file = files.remove(path);
        putFile(files, newPath, random.nextBoolean() ? file : editFile(file));
    }

    private File editFile(File file) {
        if (file.mode().equals(LINK_MODE)) {
            return new File(LINK_MODE, List.of("target" + random.nextInt(4)));
        }
        List<String> lines = new ArrayList<>(file.lines());
        for (int i = random.nextInt(1, 4); i > 0; i--) {
            int start = random.nextInt(lines.size() + 1);
            lines.subList(start, Math.min(lines.size(), start + random.nextInt(3)))
                    .clear();
            for (int j = random.nextInt(3); j > 0; j--) {
                lines.add(start, generateLine());
            }
        }
        return new File(file.mode(), lines);
    }

    /** Replaces the files above and below {@code path} too. */
    private static void putFile(Map<String, File> files, String path, File file) {
        files.keySet().removeIf(other -> other.startsWith(path + "/") || path.startsWith(other + "/"));
        files.put(path, file);
    }

    private String generatePath() {
        return selectElement(DIRECTORIES) + "f" + random.nextInt(8);
    }

    private String generateLine() {
        return "line " + random.nextInt(distinctLineCount) + (random.nextInt(100) == 0 ? "" : lineEnd);
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private String writeCommit(String name, Map<String, File> files, String... parentRefs) {
        String ref = "refs/heads/" + seed + "/" + name;
        commands.append(
                "commit %s\ncommitter A <a@example.com> %d +0000\ndata 0\n".formatted(ref, 1_000_000 + commitCount++));
        for (int i = 0; i < parentRefs.length; i++) {
            commands.append(i == 0 ? "from " : "merge ").append(parentRefs[i]).append('\n');
        }
        commands.append("deleteall\n");
        files.forEach((path, file) -> {
            String content = String.join("", file.lines());
            commands.append("M %s inline %s\ndata %d\n%s\n".formatted(file.mode(), path, content.length(), content));
        });
        return ref;
    }
}
