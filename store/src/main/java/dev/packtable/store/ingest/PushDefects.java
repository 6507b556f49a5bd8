package dev.packtable.store.ingest;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.fsck.Defect;
import dev.packtable.store.refs.RepositoryState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.Constants;

/**
 * Decides what the defects of pushed objects mean for one push. Thread-safe. A defect of an object that the repository
 * already reaches is not new, so an imported history can be pushed again.
 */
final class PushDefects {
    /** Which new defects a push may have. */
    enum Tolerance {
        NONE,
        IMPORTABLE,
        ALL
    }

    private static final int MAX_WARNING_COUNT = 100;
    private static final int LOOKUP_BATCH_SIZE = 1024;

    private final Tolerance tolerance;
    private final Set<String> warnings = new LinkedHashSet<>();
    private final Map<ObjectId, String> pendingRefusals = new LinkedHashMap<>();
    private RepositoryState state;

    PushDefects(Tolerance tolerance, RepositoryState state) {
        this.tolerance = tolerance;
        this.state = state;
    }

    synchronized void setState(RepositoryState state) {
        this.state = state;
    }

    /** Returns the receiver of one object's defects. It may throw like {@link #refuseNewDefects}. */
    Consumer<Defect> forObject(int type, ObjectId id) {
        Set<Defect> seenDefects = EnumSet.noneOf(Defect.class);
        return defect -> {
            if (seenDefects.add(defect)) {
                addDefect(type, id, defect);
            }
        };
    }

    /** Throws {@link InvalidRequestException} if a defect that is not tolerated is new to the repository. */
    synchronized void refuseNewDefects() {
        if (!pendingRefusals.isEmpty()) {
            pendingRefusals
                    .keySet()
                    .removeAll(state.findReachable(pendingRefusals.keySet()).keySet());
        }
        if (!pendingRefusals.isEmpty()) {
            throw new InvalidRequestException(
                    pendingRefusals.values().iterator().next());
        }
    }

    synchronized List<String> listWarnings() {
        List<String> lines = new ArrayList<>(warnings);
        if (lines.size() > MAX_WARNING_COUNT) {
            lines.set(MAX_WARNING_COUNT, "only the first " + MAX_WARNING_COUNT + " defects are listed");
        }
        return lines;
    }

    private synchronized void addDefect(int type, ObjectId id, Defect defect) {
        String object = Constants.typeString(type) + " " + id.name();
        if (tolerance == Tolerance.NONE || (tolerance == Tolerance.IMPORTABLE && !defect.isImportable())) {
            pendingRefusals.putIfAbsent(id, object + " fails fsck: " + defect.getMessageId());
            if (pendingRefusals.size() >= LOOKUP_BATCH_SIZE) {
                refuseNewDefects();
            }
        } else if (warnings.size() <= MAX_WARNING_COUNT) {
            warnings.add(object + ": " + defect.getMessageId());
        }
    }
}
