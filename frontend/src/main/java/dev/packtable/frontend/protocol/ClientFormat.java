package dev.packtable.frontend.protocol;

import static java.util.Objects.requireNonNullElse;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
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
        if (requireNonNullElse(format, ObjectFormat.SHA_1) != repository.getObjectFormat()) {
            throw new InvalidRequestException(describeMismatch(repository));
        }
    }

    /**
     * For {@code ls-refs}, in which git repeats the advertised format. A name without a repository is advertised as SHA-1, so
     * {@code repository} got {@code name} after the client's command began.
     */
    void checkAdvertised(RepositoryName name, Repository repository) {
        if (format == ObjectFormat.SHA_1 && repository.getObjectFormat() != format) {
            throw new RepositoryNotFoundException(name, " as sha1; " + describeMismatch(repository));
        }
        checkAgainst(repository);
    }

    private String describeMismatch(Repository repository) {
        return "mismatched object format: the repository has "
                + repository.getObjectFormat().getName() + ", and the client "
                + requireNonNullElse(format, ObjectFormat.SHA_1).getName();
    }

    private boolean isConsistent(ObjectFormat other) {
        return format == null || format == other;
    }
}
