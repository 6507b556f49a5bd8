package dev.packtable.frontend.request;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import org.jspecify.annotations.Nullable;

/** A {@link RefCommand} in JSON. The zero ID means "absent". */
public record RefUpdateJson(
        @Nullable String name,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String nameBase64,
        @Nullable String oldId,
        @Nullable String newId) {
    public RefUpdateJson(@Nullable String name, @Nullable String oldId, @Nullable String newId) {
        this(name, null, oldId, newId);
    }

    public static RefUpdateJson from(RefCommand command) {
        return new RefUpdateJson(
                Latin1Strings.toText(command.name()),
                Latin1Strings.toBase64UnlessUtf8(command.name()),
                command.oldId().name(),
                command.newId().name());
    }

    public RefCommand toCommand() {
        return new RefCommand(
                Latin1Strings.fromText(Json.requireField(name, "name")),
                parseId(oldId, "old_id"),
                parseId(newId, "new_id"));
    }

    /** Throws unless {@code id}, the result of {@link #parseId}, has the length of {@code format}. */
    public static void checkFormat(ObjectId id, ObjectFormat format, String fieldName) {
        if (id.getFormat() != format) {
            throw new InvalidRequestException(fieldName + " must be " + format.getHexLength()
                    + " hexadecimal digits, because the repository's object format is " + format.getName());
        }
    }

    public static ObjectId parseId(@Nullable String text, String fieldName) {
        if (text == null || !ObjectId.isId(text)) {
            throw new InvalidRequestException(fieldName
                    + " must be 40 hexadecimal digits, or 64 in a sha256 repository, all zero for an absent ref");
        }
        return ObjectId.fromString(text);
    }
}
