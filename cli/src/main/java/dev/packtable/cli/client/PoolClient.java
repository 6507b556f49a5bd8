package dev.packtable.cli.client;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.support.Json;
import dev.packtable.store.ObjectFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.output.TeeOutputStream;

/** The REST calls that read a whole pool. They need admin permission on all repositories. */
public record PoolClient(ApiClient api, String poolId) {
    /**
     * A repository at one instant.
     *
     * @param key identifies it within the pool
     * @param fingerprint is equal for two instants only if the refs are
     * @param repository its ID and settings
     */
    public record Member(String key, String fingerprint, JsonNode repository) {}

    /** {@code refs} has object IDs by ref name, in which each {@code char} is one byte. */
    public record MemberWithRefs(Member member, Map<String, String> refs) {}

    /** Returns the members, oldest first. A pool that does not exist has none. */
    public List<Member> listMembers() throws IOException, InterruptedException {
        return api.listItems(getPath() + "/members", "members").stream()
                .map(PoolClient::parseMember)
                .toList();
    }

    public Optional<MemberWithRefs> findMember(String key) throws IOException, InterruptedException {
        return api.callUnlessAbsent("GET", getPath() + "/members/" + key)
                .map(json -> new MemberWithRefs(
                        parseMember(json), Json.MAPPER.convertValue(json.required("refs"), new TypeReference<>() {})));
    }

    /** Writes a thin pack of what {@code wants} reach and {@code haves} do not. Fails with 409 if GC has removed a want. */
    public void fetchPack(ObjectFormat format, Collection<String> wants, Collection<String> haves, OutputStream output)
            throws IOException, InterruptedException {
        try (InputStream pack = api.postText(getPath() + "/pack", Git.formatRange(wants, haves))) {
            PackVerifier verifier = new PackVerifier(format);
            pack.transferTo(new TeeOutputStream(output, verifier));
            verifier.finishPack();
        }
    }

    private String getPath() {
        return "/pools/" + poolId;
    }

    private static Member parseMember(JsonNode json) {
        return new Member(
                json.required("key").asText(), json.required("fingerprint").asText(), json.required("repository"));
    }
}
