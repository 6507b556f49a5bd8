package dev.packtable.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.PoolClient;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One pool in a snapshot.
 *
 * @param packs together hold all that the members' refs reach. Each may have deltas against objects of earlier ones.
 * @param baseRefFiles upstream's branches and tags, on which the refs of a new member build
 * @param members oldest first
 */
record PoolManifest(List<DataFile> packs, List<DataFile> baseRefFiles, List<Member> members) {
    static final PoolManifest EMPTY = new PoolManifest(List.of(), List.of(), List.of());

    /** {@code repository} has the ID and settings. {@code fingerprint} tells the next backup whether the refs have changed. */
    record Member(JsonNode repository, String fingerprint, StoredRefs refs) {
        RepositoryName getName() {
            return ApiClient.getName(repository);
        }

        String getId() {
            return ApiClient.getId(repository);
        }
    }

    static PoolManifest read(DataFiles files, DataFile file) throws IOException {
        PoolManifest manifest = new PoolManifest(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (String line : files.readText(file).lines().toList()) {
            String[] fields = line.split(" ", 4);
            switch (fields[0]) {
                case "pack" -> manifest.packs.add(DataFile.parse(fields[1]));
                case "base-refs" -> manifest.baseRefFiles.add(DataFile.parse(fields[1]));
                case "repository" ->
                    manifest.members.add(new Member(
                            Json.MAPPER.readTree(Latin1Strings.toText(fields[3])),
                            fields[2],
                            new StoredRefs(new ArrayList<>(), new TreeMap<>())));
                case "refs" -> manifest.members.getLast().refs().layerFiles().add(DataFile.parse(fields[2]));
                case "ref" -> manifest.members.getLast().refs().inlineLayer().put(fields[3], fields[2]);
                default -> throw new CommandException(file + " has a line of the unknown kind '" + fields[0] + "'");
            }
        }
        return manifest;
    }

    /** Each line of a member repeats its name, so that a line filter can extract one repository. */
    String format() {
        StringBuilder text = new StringBuilder();
        packs.forEach(pack -> text.append("pack " + pack + "\n"));
        baseRefFiles.forEach(file -> text.append("base-refs " + file + "\n"));
        for (Member member : members) {
            RepositoryName name = member.getName();
            text.append("repository " + name + " " + member.fingerprint() + " "
                    + Latin1Strings.fromText(member.repository().toString()) + "\n");
            member.refs().layerFiles().forEach(file -> text.append("refs " + name + " " + file + "\n"));
            member.refs()
                    .inlineLayer()
                    .forEach((refName, id) -> text.append("ref " + name + " " + id + " " + refName + "\n"));
        }
        return text.toString();
    }

    boolean hasRefsOf(List<PoolClient.Member> liveMembers) {
        return members.stream()
                .map(member -> Map.entry(member.getId(), member.fingerprint()))
                .toList()
                .equals(liveMembers.stream()
                        .map(live -> Map.entry(ApiClient.getId(live.repository()), live.fingerprint()))
                        .toList());
    }

    /** No two members of a snapshot may have one of these in common. */
    List<String> listIdsAndNames() {
        return members.stream()
                .flatMap(member -> Stream.of(member.getId(), member.getName().value()))
                .toList();
    }

    /** The manifest must have a member. */
    ObjectFormat getObjectFormat() {
        return ApiClient.getObjectFormat(members.getFirst().repository());
    }

    List<StoredRefs> listRefs() {
        return members.stream().map(Member::refs).toList();
    }

    Set<DataFile> listFiles() {
        Set<DataFile> files = new LinkedHashSet<>(packs);
        files.addAll(baseRefFiles);
        members.forEach(member -> files.addAll(member.refs().layerFiles()));
        return files;
    }
}
