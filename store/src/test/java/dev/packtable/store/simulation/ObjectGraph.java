package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;

/** Generates the objects of one run. Few paths and file versions exist, so unrelated commits share trees and blobs. */
final class ObjectGraph {
    private static final List<String> PATHS = List.of("a", "b", "d/a", "d/c", "d/e/a", "d/e/b", "f/a", "f/c");

    private final SeededRandom random;
    private final ObjectFormat format;
    private final List<ModelObject> objects = new ArrayList<>();
    private final List<ModelObject> commits = new ArrayList<>();
    private final Map<ObjectId, ModelObject> objectsById = new HashMap<>();
    private final Map<ModelObject, Map<String, ModelObject>> filesByCommit = new HashMap<>();
    private final List<String> baseTexts;
    private final int fileVersionCount;

    ObjectGraph(SeededRandom random, ObjectFormat format) {
        this.format = format;
        this.random = random;
        fileVersionCount = random.nextLogUniform(2, 50);
        baseTexts = Stream.generate(() -> random.longs(random.nextLogUniform(2, 150))
                        .mapToObj(Long::toHexString)
                        .collect(Collectors.joining("\n")))
                .limit(3)
                .toList();
    }

    ObjectFormat getFormat() {
        return format;
    }

    List<ModelObject> listObjects() {
        return objects;
    }

    /** Returns {@code selection} in the order of creation, in which an object follows all that it refers to. */
    List<ModelObject> listObjects(ObjectSet selection) {
        return selection.indexes().stream().mapToObj(objects::get).toList();
    }

    long sumSizes(ObjectSet selection) {
        return listObjects(selection).stream()
                .mapToLong(object -> object.content.length)
                .sum();
    }

    List<ModelObject> listCommits() {
        return commits;
    }

    ModelObject getObject(ObjectId id) {
        ModelObject object = objectsById.get(id);
        checkInvariant(object != null, "P3: no client has created the object %s", id);
        return object;
    }

    ModelObject getObject(int type, byte[] content) {
        return getObject(format.computeId(type, content));
    }

    /** A commit's time in seconds is its index. */
    ModelObject createCommit(List<ModelObject> parents) {
        Map<String, ModelObject> files = new TreeMap<>();
        parents.forEach(parent -> filesByCommit.get(parent).forEach(files::putIfAbsent));
        for (int i = random.nextInt(4); i > 0; i--) {
            String path = random.selectOne(PATHS);
            if (random.nextBoolean(0.15)) {
                files.remove(path);
            } else {
                files.put(path, createBlob(baseTexts.get(path.charAt(path.length() - 1) - 'a')));
            }
        }
        ModelObject tree = createTree(files);
        StringBuilder text = new StringBuilder("tree " + tree.id.name() + "\n");
        parents.forEach(parent -> text.append("parent " + parent.id.name() + "\n"));
        text.append("author " + formatIdentity() + "\ncommitter " + formatIdentity() + "\n\nmessage\n");
        ModelObject commit = addObject(OBJ_COMMIT, text.toString().getBytes(UTF_8), List.of(tree), parents);
        filesByCommit.put(commit, files);
        commits.add(commit);
        return commit;
    }

    ModelObject createTag(ModelObject target) {
        String text = "object " + target.id.name() + "\ntype " + Constants.typeString(target.type)
                + "\ntag name\ntagger " + formatIdentity() + "\n\nmessage\n";
        return addObject(OBJ_TAG, text.getBytes(UTF_8), List.of(target), List.of());
    }

    private ModelObject createBlob(String baseText) {
        int version = random.nextInt(fileVersionCount);
        String text = random.nextBoolean(0.03) ? "" : baseText + ("\nversion " + version).repeat(version % 4 + 1);
        return addObject(OBJ_BLOB, text.getBytes(UTF_8), List.of(), List.of());
    }

    /** Each level of a path is one character, so the natural order of entry names is Git's order. */
    private ModelObject createTree(Map<String, ModelObject> files) {
        SortedMap<String, ModelObject> entries = new TreeMap<>();
        SortedMap<String, SortedMap<String, ModelObject>> directories = new TreeMap<>();
        files.forEach((path, blob) -> {
            if (path.length() == 1) {
                entries.put(path, blob);
            } else {
                directories
                        .computeIfAbsent(path.substring(0, 1), _ -> new TreeMap<>())
                        .put(path.substring(2), blob);
            }
        });
        directories.forEach((name, directory) -> entries.put(name, createTree(directory)));
        ByteArrayOutputStream tree = new ByteArrayOutputStream();
        entries.forEach((name, entry) -> {
            tree.writeBytes(((entry.type == OBJ_TREE ? "40000 " : "100644 ") + name + '\0').getBytes(UTF_8));
            tree.writeBytes(entry.id.toByteArray());
        });
        return addObject(OBJ_TREE, tree.toByteArray(), List.copyOf(entries.values()), List.of());
    }

    private String formatIdentity() {
        return "test <test@example.com> " + objects.size() + " +0000";
    }

    private ModelObject addObject(int type, byte[] content, List<ModelObject> children, List<ModelObject> parents) {
        return objectsById.computeIfAbsent(format.computeId(type, content), id -> {
            objects.add(new ModelObject(objects.size(), id, type, content, children, parents));
            return objects.getLast();
        });
    }
}
