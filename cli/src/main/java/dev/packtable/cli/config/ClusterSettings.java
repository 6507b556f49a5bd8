package dev.packtable.cli.config;

import dev.packtable.cluster.Address;
import dev.packtable.cluster.Member;
import dev.packtable.cluster.NetworkConfig;
import dev.packtable.cluster.TableClientConfig;
import dev.packtable.cluster.TlsConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The {@code cluster} mapping of both roles: how to reach the storage nodes. */
public record ClusterSettings(
        Secret secretFile,
        Optional<Secret> previousSecretFile,
        List<Member> initialMembers,
        Optional<MutualTls> tls,
        Optional<Duration> requestTimeout,
        Optional<Map<String, Address>> dialOverrides) {

    public record MutualTls(ReadableFile certificateFile, ReadableFile privateKeyFile, ReadableFile caFile) {}

    public ClusterSettings {
        long idCount = initialMembers.stream()
                .filter(Objects::nonNull)
                .map(Member::id)
                .distinct()
                .count();
        if (idCount == 0 || idCount != initialMembers.size()) {
            throw new IllegalArgumentException("initial_members must list one or more nodes, each with its own id");
        }
    }

    /** For a command, which the cluster's status does not list. */
    public TableClientConfig toClientConfig() {
        return toClientConfig("", "");
    }

    TableClientConfig toClientConfig(String name, String zone) {
        return new TableClientConfig(
                name,
                zone,
                initialMembers,
                requestTimeout.orElse(TableClientConfig.DEFAULT_REQUEST_TIMEOUT),
                toNetworkConfig());
    }

    NetworkConfig toNetworkConfig() {
        return new NetworkConfig(
                Stream.concat(Stream.of(secretFile), previousSecretFile.stream())
                        .map(Secret::value)
                        .toList(),
                tls.map(files -> new TlsConfig(
                                files.certificateFile().path(),
                                files.privateKeyFile().path(),
                                files.caFile().path()))
                        .orElse(null),
                dialOverrides.orElse(Map.of()));
    }
}
