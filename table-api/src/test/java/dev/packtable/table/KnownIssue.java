package dev.packtable.table;

import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.function.Executable;

/**
 * The failure by which a test shows one of the known issues in the manual. A test with {@code
 * @ExpectedToFail(withExceptions = KnownIssue.class)} fails the build if it passes, or if it fails in any other way.
 */
public final class KnownIssue extends AssertionError {
    private static final long serialVersionUID = 1;

    private KnownIssue(String symptom, Throwable cause) {
        super(symptom, cause);
    }

    /** Runs {@code assertion}. A failure whose text or causes contain {@code symptom} becomes a {@link KnownIssue}. */
    public static void assertFixed(String symptom, Executable assertion) {
        try {
            assertion.execute();
        } catch (Throwable failure) {
            throw Throwables.getStackTrace(failure).contains(symptom)
                    ? new KnownIssue(symptom, failure)
                    : new AssertionError("the failure lacks the symptom \"" + symptom + "\"", failure);
        }
    }
}
