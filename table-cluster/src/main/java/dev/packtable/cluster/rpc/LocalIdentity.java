package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Hello;
import java.util.function.Supplier;

/**
 * Who this process is, and how it proves that.
 *
 * @param credentials asked for each new connection, on an event loop
 */
public record LocalIdentity(Hello hello, Supplier<Credentials> credentials) {}
