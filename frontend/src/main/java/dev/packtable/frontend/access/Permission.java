package dev.packtable.frontend.access;

/** A level of access to a repository. Each level includes the ones before it. */
public enum Permission {
    /** Fetch, and use the read API. */
    READ,
    /** Push, and update refs through the API. */
    WRITE,
    /** Create, configure, maintain and delete. */
    ADMIN
}
