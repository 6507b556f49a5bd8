package dev.packtable.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.PoolClient;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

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

        /** No two members of a snapshot may have one of these in common. */
        List<String> listIdAndName() {
            return List.of(getId(), getName().value());
        }

        /** Each line repeats the name, so that a line filter can extract one repository. */
        String format() {
            RepositoryName name = getName();
            StringBuilder text = new StringBuilder("repository " + name + " " + fingerprint + " "
                    + Latin1Strings.fromText(repository.toString()) + "\n");
            refs.layerFiles().forEach(file -> text.append("refs " + name + " " + file + "\n"));
            refs.inlineLayer().forEach((refName, id) -> text.append("ref " + name + " " + id + " " + refName + "\n"));
            return text.toString();
        }
    }

    @FunctionalInterface
    interface MemberVisitor {
        void visit(Member member) throws IOException;
    }

    static PoolManifest read(DataFiles files, DataFile file) throws IOException {
        List<Member> members = new ArrayList<>();
        return scan(files, file, members::add).withMembers(members);
    }

    /** Passes each member of {@code file} to {@code visitor}, and holds only one at a time. Returns the manifest without them. */
    static PoolManifest scan(DataFiles files, DataFile file, MemberVisitor visitor) throws IOException {
        PoolManifest header = new PoolManifest(new ArrayList<>(), new ArrayList<>(), List.of());
        Member member = null;
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(files.openText(file), ISO_8859_1))) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                String[] fields = line.split(" ", 4);
                switch (fields[0]) {
                    case "pack" -> header.packs.add(DataFile.parse(fields[1]));
                    case "base-refs" -> header.baseRefFiles.add(DataFile.parse(fields[1]));
                    case "repository" -> {
                        if (member != null) {
                            visitor.visit(member);
                        }
                        member = new Member(
                                Json.MAPPER.readTree(Latin1Strings.toText(fields[3])),
                                fields[2],
                                new StoredRefs(new ArrayList<>(), new TreeMap<>()));
                    }
                    case "refs" -> requireNonNull(member).refs().layerFiles().add(DataFile.parse(fields[2]));
                    case "ref" -> requireNonNull(member).refs().inlineLayer().put(fields[3], fields[2]);
                    default -> throw new CommandException(file + " has a line of the unknown kind '" + fields[0] + "'");
                }
            }
        }
        if (member != null) {
            visitor.visit(member);
        }
        return header;
    }

    PoolManifest withMembers(List<Member> newMembers) {
        return new PoolManifest(packs, baseRefFiles, newMembers);
    }

    void writeTo(Writer text) throws IOException {
        for (DataFile pack : packs) {
            text.write("pack " + pack + "\n");
        }
        for (DataFile file : baseRefFiles) {
            text.write("base-refs " + file + "\n");
        }
        for (Member member : members) {
            text.write(member.format());
        }
    }

    boolean hasRefsOf(List<PoolClient.Member> liveMembers) {
        return members.stream()
                .map(member -> Map.entry(member.getId(), member.fingerprint()))
                .toList()
                .equals(liveMembers.stream()
                        .map(live -> Map.entry(ApiClient.getId(live.repository()), live.fingerprint()))
                        .toList());
    }

    List<String> listIdsAndNames() {
        return members.stream()
                .flatMap(member -> member.listIdAndName().stream())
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
