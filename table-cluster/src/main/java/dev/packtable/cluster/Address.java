package dev.packtable.cluster;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
    private static final Pattern FORMAT = Pattern.compile("(?:\\[([^\\]]+)]|([^:\\s]+)):(\\d{1,5})");

    public Address {
        if (host.isBlank() || port < 1 || port > 65_535) {
            throw new IllegalArgumentException(
                    "address needs a host and a port from 1 to 65535, got '" + host + ":" + port + "'");
        }
    }

    /** Parses {@code host:port}, or {@code [host]:port} for IPv6. */
    public static Address parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("address '" + text + "' is not of the form host:port");
        }
        return new Address(
                Objects.requireNonNullElse(matcher.group(1), matcher.group(2)), Integer.parseInt(matcher.group(3)));
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
