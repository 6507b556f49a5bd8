package dev.packtable.system;

/** A version of Git's wire protocol. */
enum Protocol {
    V0,
    V2;

    String getVersion() {
        return name().substring(1);
    }
}
