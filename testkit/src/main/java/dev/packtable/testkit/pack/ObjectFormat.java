package dev.packtable.testkit.pack;

import static java.util.Objects.requireNonNullElse;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Map;

/** The object format of all repositories of this process. Git's own variable selects it, so child processes have the same. */
public final class ObjectFormat {
    public static final String VARIABLE = "GIT_DEFAULT_HASH";
    public static final String NAME = requireNonNullElse(System.getenv(VARIABLE), "sha1");
    public static final boolean IS_SHA_1 = NAME.equals("sha1");
    public static final int ID_LENGTH = createDigest().getDigestLength();

    /** The fields that create a repository of this format. Releases before 0.4.0 refuse the field. */
    public static final Map<String, String> CREATION_FIELDS = IS_SHA_1 ? Map.of() : Map.of("object_format", NAME);

    private ObjectFormat() {}

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance(NAME.replace("sha", "SHA-"));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalArgumentException(VARIABLE + " must be sha1 or sha256, not " + NAME, e);
        }
    }
}
