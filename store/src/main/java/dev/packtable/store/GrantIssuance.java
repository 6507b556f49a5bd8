package dev.packtable.store;

/**
 * Identifies a token or SSH key that grants access by name.
 *
 * @param epochMicros when it was issued, by the issuer's clock
 */
public record GrantIssuance(String subject, long epochMicros) {
    /** {@code fingerprint} must differ for any two grants. */
    public static GrantIssuance withoutTime(String fingerprint) {
        return new GrantIssuance(fingerprint, Long.MIN_VALUE);
    }

    public boolean hasTime() {
        return epochMicros != Long.MIN_VALUE;
    }
}
