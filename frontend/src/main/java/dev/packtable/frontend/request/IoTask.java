package dev.packtable.frontend.request;

import java.io.IOException;

/** Work that writes to a response. */
@FunctionalInterface
public interface IoTask {
    void run() throws IOException;
}
