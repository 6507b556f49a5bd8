package dev.packtable.bench.workload;

import static java.util.Objects.requireNonNull;

import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.client.RefusedException;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A ref that only one client creates, moves and deletes. The zero ID means that it is absent. Not thread-safe. */
final class OwnedRef {
    private final WriterAccess access;
    private final String name;
    private ObjectId acknowledgedId;
    private ObjectId pendingId;

    /** The pack of an update that is not known to be applied. It is sent again until it is. */
    private byte @Nullable [] pendingPack;

    OwnedRef(WriterAccess access, String shortName, ObjectId id) {
        this.access = access;
        name = access.refPrefix() + shortName;
        acknowledgedId = id;
        pendingId = id;
    }

    String getName() {
        return name;
    }

    ObjectId getAcknowledgedId() {
        return acknowledgedId;
    }

    boolean hasPendingUpdate() {
        return pendingPack != null;
    }

    void prepareUpdate(ObjectId newId, byte[] pack) {
        pendingId = newId;
        pendingPack = pack;
    }

    /** Sends the pending update as stock git does, checks the advertisement, and returns the size of the pack. */
    int sendUpdate(GitClient client) throws IOException {
        byte[] pack = requireNonNull(pendingPack, "no update is prepared");
        GitClient.RefSelection advertisement = client.listRefsForPush(access.refPrefix());
        if (access.isLimitedToRefs() && advertisement.omittedCount() > 1) {
            throw new WrongAnswerException(
                    "the advertisement for a token limited to %s* has %d other refs, expected only the default branch"
                            .formatted(access.refPrefix(), advertisement.omittedCount()));
        }
        if (!findAdvertisedId(advertisement.refs()).equals(pendingId)) {
            Map<String, String> rejections =
                    client.pushPack(List.of(new RefUpdate(name, acknowledgedId, pendingId)), pack);
            if (!rejections.isEmpty()) {
                throw new RefusedException(200, rejections.toString());
            }
        }
        acknowledgedId = pendingId;
        pendingPack = null;
        return pack.length;
    }

    /** Returns the ref's value in {@code refs}, which must be the acknowledged one or that of the pending update. */
    ObjectId findAdvertisedId(Map<String, ObjectId> refs) {
        ObjectId id = refs.getOrDefault(name, ObjectId.zeroId());
        if (!id.equals(pendingId)) {
            WrongAnswerException.checkEqual(name, acknowledgedId.name(), id.name());
        }
        return id;
    }
}
