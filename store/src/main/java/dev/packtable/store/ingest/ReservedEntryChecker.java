package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.TreeCursor;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.fsck.Defect;
import dev.packtable.store.fsck.ReservedName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** Checks the tree entries that have a {@link ReservedName}. It remembers the result for each file. */
final class ReservedEntryChecker {
    private record ReservedFile(ReservedName name, int handle) {}

    private final ObjectReferences references;
    private final IntFunction<ByteBuffer> contentReader;
    private final Map<ReservedFile, Set<Defect>> defectsByFile = new ConcurrentHashMap<>();

    /** {@code contentReader} takes a content key. The checker is thread-safe if the reader is. */
    ReservedEntryChecker(ObjectReferences references, IntFunction<ByteBuffer> contentReader) {
        this.references = references;
        this.contentReader = contentReader;
    }

    /** Returns the defects of {@code entry} and of its file's content. They count as the tree's, which gives the name. */
    List<Defect> findDefects(TreeCursor entry) {
        List<Defect> defects = new ArrayList<>();
        for (ReservedName name : ReservedName.findMatches(entry.getName())) {
            name.checkEntry(entry, defects::add);
            if (name != ReservedName.GIT && entry.isRegularFile()) {
                defects.addAll(
                        findContentDefects(new ReservedFile(name, references.getHandle(entry.getId(), OBJ_BLOB))));
            }
        }
        return defects;
    }

    private Set<Defect> findContentDefects(ReservedFile file) {
        Set<Defect> defects = defectsByFile.get(file);
        if (defects == null) {
            defects = EnumSet.noneOf(Defect.class);
            int key = references.findContentKey(file.handle());
            if (key != DeltaSource.NO_BASE) {
                file.name().checkContent(contentReader.apply(key), defects::add);
            }
            defectsByFile.put(file, defects);
        }
        return defects;
    }
}
