package dev.packtable.bench.history;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.bench.history.PlannedObject.Blob;
import dev.packtable.bench.history.PlannedObject.Tree;
import dev.packtable.testkit.pack.ObjectFormat;
import dev.packtable.testkit.pack.PackOutput;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Writes a generated history as a bare repository with one pack. Needs about 700 bytes of heap per object. */
public final class HistoryGenerator {
    public record Summary(int objectCount, int commitCount, int refCount, long packBytes) {}

    private HistoryGenerator() {}

    /** Generates at least {@code objectCount} objects. The same count and {@code seed} give the same object IDs. */
    public static Summary generateRepository(Path gitDirectory, int objectCount, long seed) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        HistoryPlan plan = new HistoryPlan(objectCount, random);
        HistoryEncoder.encodeObjects(plan, random);
        long packBytes = writePack(Files.createDirectories(gitDirectory.resolve("objects/pack")), plan);
        Files.createDirectories(gitDirectory.resolve("refs"));
        Files.writeString(gitDirectory.resolve("packed-refs"), formatPackedRefs(plan));
        Files.writeString(
                gitDirectory.resolve("config"),
                "[core]\n\tbare = true\n\trepositoryformatversion = "
                        + (ObjectFormat.IS_SHA_1
                                ? "0\n"
                                : "1\n[extensions]\n\tobjectformat = " + ObjectFormat.NAME + "\n"));
        Files.writeString(gitDirectory.resolve("HEAD"), "ref: refs/heads/main\n");
        return new Summary(plan.objectCount, plan.commits.size(), plan.branches.size() + plan.tags.size(), packBytes);
    }

    private static long writePack(Path packDirectory, HistoryPlan plan) throws IOException {
        Path temporaryPack = packDirectory.resolve("tmp_pack");
        List<PackIndexWriter.Entry> indexEntries = new ArrayList<>(plan.objectCount);
        byte[] trailer;
        try (OutputStream file = new BufferedOutputStream(Files.newOutputStream(temporaryPack), 1 << 20)) {
            PackOutput pack = new PackOutput(file, plan.objectCount);
            for (PlannedObject object : orderObjects(plan)) {
                writeObject(pack, object, indexEntries);
            }
            trailer = pack.writeTrailer();
        }
        String name = "pack-" + HexFormat.of().formatHex(trailer);
        PackIndexWriter.writeIndex(packDirectory.resolve(name + ".idx"), indexEntries, trailer);
        return Files.size(Files.move(temporaryPack, packDirectory.resolve(name + ".pack")));
    }

    /** The order of git pack-objects: commits newest first, tags, trees by recency, then blobs by delta family. */
    private static List<PlannedObject> orderObjects(HistoryPlan plan) {
        List<PlannedObject> order = new ArrayList<>(plan.commits.reversed());
        order.addAll(plan.tags.reversed());
        List<Blob> blobs = new ArrayList<>();
        BitSet visited = new BitSet();
        plan.commits.reversed().forEach(commit -> visitObject(commit.tree, visited, order, blobs));
        order.addAll(blobs);
        return order;
    }

    private static void visitObject(PlannedObject object, BitSet visited, List<PlannedObject> trees, List<Blob> blobs) {
        if (visited.get(object.serial)) {
            return;
        }
        if (object instanceof Tree tree) {
            visited.set(tree.serial);
            trees.add(tree);
            for (PlannedObject child : tree.children) {
                visitObject(child, visited, trees, blobs);
            }
        } else if (object instanceof Blob blob) {
            blob.file.versions().forEach(version -> visited.set(version.serial));
            blobs.addAll(blob.file.versions().reversed());
        }
    }

    private static void writeObject(PackOutput pack, PlannedObject object, List<PackIndexWriter.Entry> indexEntries)
            throws IOException {
        if (object.packOffset != 0) {
            return;
        }
        PlannedObject base = object.deltaBase;
        if (base != null) {
            writeObject(pack, base, indexEntries);
        }
        object.packOffset = pack.getOffset();
        if (base == null) {
            pack.writeWhole(object.getEntry());
        } else {
            pack.writeOffsetDelta(object.getEntry(), base.packOffset);
        }
        indexEntries.add(new PackIndexWriter.Entry(object.getId(), object.packOffset, pack.getLastEntryCrc()));
    }

    private static String formatPackedRefs(HistoryPlan plan) {
        Map<String, String> lines = new TreeMap<>();
        plan.branches.forEach(
                (name, tip) -> lines.put(R_HEADS + name, tip.getId().name() + " " + R_HEADS + name + "\n"));
        plan.tags.forEach(tag -> lines.put(
                R_TAGS + tag.name,
                tag.getId().name() + " " + R_TAGS + tag.name + "\n^"
                        + tag.target.getId().name() + "\n"));
        return "# pack-refs with: peeled fully-peeled sorted \n" + String.join("", lines.values());
    }
}
