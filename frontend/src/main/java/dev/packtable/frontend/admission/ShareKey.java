package dev.packtable.frontend.admission;

/** Whose shares a request counts against. */
record ShareKey(String subject, long poolId, String repository) {}
