package dev.packtable.frontend.protocol;

import static java.util.Objects.requireNonNullElse;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Repository;
import org.jspecify.annotations.Nullable;

/** The object format of one command, which its capability or its first ID tells. The default is SHA-1. Not thread-safe. */
final class ClientFormat {
    private static final String CAPABILITY_PREFIX = "object-format=";

    private @Nullable ObjectFormat format;

    static String formatCapability(ObjectFormat format) {
        return CAPABILITY_PREFIX + format.getName();
    }

    /** Ignores every other capability. */
    void parseCapability(String capability) {
        if (capability.startsWith(CAPABILITY_PREFIX)) {
            format = ObjectFormat.findByName(capability.substring(CAPABILITY_PREFIX.length()))
                    .filter(this::isConsistent)
                    .orElseThrow(() -> ProtocolLines.createSyntaxError("unsupported capability", capability));
        }
    }

    ObjectId parseId(String text) {
        ObjectId id = ObjectId.isId(text) ? ObjectId.fromString(text) : null;
        if (id == null || !isConsistent(id.getFormat())) {
            throw ProtocolLines.createSyntaxError("invalid object ID", text);
        }
        format = id.getFormat();
        return id;
    }

    void checkAgainst(Repository repository) {
        ObjectFormat clientFormat = requireNonNullElse(format, ObjectFormat.SHA_1);
        if (clientFormat != repository.getObjectFormat()) {
            throw new InvalidRequestException("mismatched object format: the repository has "
                    + repository.getObjectFormat().getName() + ", and the client " + clientFormat.getName());
        }
    }

    private boolean isConsistent(ObjectFormat other) {
        return format == null || format == other;
    }
}
