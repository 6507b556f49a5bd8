package dev.packtable.store.support;

import java.security.SecureRandom;

/** Random values that no other process will choose. */
public final class Nonces {
    private static final SecureRandom RANDOM = new SecureRandom();

    private Nonces() {}

    public static long createNonce() {
        return RANDOM.nextLong();
    }
}
