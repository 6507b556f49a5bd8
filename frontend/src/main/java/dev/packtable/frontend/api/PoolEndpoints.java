package dev.packtable.frontend.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PackResponse;
import dev.packtable.store.PoolReader;
import dev.packtable.store.Ref;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RequestMemory;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads whole pools, for backups. They cross the isolation between forks, so each needs admin permission on {@code *}. */
final class PoolEndpoints {
    /** An ID, and its entries in the sets and maps of the index lookup. */
    private static final int MEMORY_BYTES_PER_ID = 150;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record MemberJson(
            String key,
            String fingerprint,
            RepositoryJson repository,

            @JsonSerialize(using = RefsSerializer.class) @Nullable
            Iterable<Ref> refs) {
        static MemberJson from(PoolReader.Member member, @Nullable Iterable<Ref> refs) {
            return new MemberJson(
                    formatKey(member), member.fingerprint(), RepositoryJson.fromListed(member.repository()), refs);
        }
    }

    /** Streams refs as one object. Names stay byte strings, so that one that is not UTF-8 survives. */
    static final class RefsSerializer extends JsonSerializer<Iterable<Ref>> {
        @Override
        public void serialize(Iterable<Ref> refs, JsonGenerator output, SerializerProvider provider)
                throws IOException {
            output.writeStartObject();
            for (Ref ref : refs) {
                output.writeStringField(ref.name(), ref.id().name());
            }
            output.writeEndObject();
        }
    }

    private final RepositoryStore store;

    PoolEndpoints(RepositoryStore store) {
        this.store = store;
    }

    void listMembers(ApiCall call) throws IOException {
        PoolReader pool = openPool(call);
        long afterKey = call.getPagePosition().isEmpty() ? 0 : parseKey(call.getPagePosition(), "page_token");
        List<PoolReader.Member> members = pool.listMembers(afterKey, call.getPageSize() + 1);
        call.sendJson(Page.collect(members.stream(), call.getPageSize(), PoolEndpoints::formatKey)
                .toJson("members", member -> MemberJson.from(member, null)));
    }

    void getMember(ApiCall call) throws IOException {
        PoolReader.Member member = openPool(call)
                .findMember(parseKey(call.exchange().getPathParameter("member"), "the member key"))
                .orElseThrow(() -> new ProblemException(Problem.NOT_FOUND, "the pool has no such member"));
        call.sendJson(MemberJson.from(member, member.repository().listRefs("", "")));
    }

    /** The body has one line per object: its ID for a want, or {@code ^} and its ID for a have. */
    void fetchPack(ApiCall call) throws IOException {
        PoolReader pool = openPool(call);
        List<ObjectId> wants = new ArrayList<>();
        List<ObjectId> haves = new ArrayList<>();
        InputStream body = new BufferedInputStream(call.exchange().getRequestBody());
        StringBuilder line = new StringBuilder();
        for (int next = body.read(); next >= 0 || !line.isEmpty(); next = body.read()) {
            if (next >= 0 && next != '\n' && line.length() <= ObjectFormat.SHA_256.getHexLength()) {
                line.append((char) next);
                continue;
            }
            boolean isHave = !line.isEmpty() && line.charAt(0) == '^';
            String id = line.substring(isHave ? 1 : 0);
            if (next != '\n' || !ObjectId.isId(id)) {
                throw new InvalidRequestException(
                        "line " + (wants.size() + haves.size() + 1) + " must be an object ID, with ^ before a have");
            }
            RequestMemory.reserveInputMemory(MEMORY_BYTES_PER_ID);
            (isHave ? haves : wants).add(ObjectId.fromString(id));
            line.setLength(0);
        }
        // Planning alone can take seconds, so it does not take a slot from polls and small fetches.
        call.permit().acquireSlot(Workload.LARGE);
        PackResponse pack = pool.planPoolPack(wants, haves)
                .orElseThrow(() -> new ProblemException(
                        Problem.CONFLICT, "the pool no longer has the whole history of every want"));
        call.permit().reservePackMemory(Workload.LARGE, pack.estimateHeapBytes());
        pack.writeTo(call.exchange().openResponse("application/x-git-packed-objects"));
    }

    private PoolReader openPool(ApiCall call) {
        call.grant().requireClusterAdmin();
        return store.openPool(parseKey(call.exchange().getPathParameter("pool"), "the pool ID"));
    }

    private static String formatKey(PoolReader.Member member) {
        return HexFormat.of().toHexDigits(member.key());
    }

    private static long parseKey(String text, String description) {
        if (!text.matches("[0-9a-f]{16}")) {
            throw new InvalidRequestException(description + " must come from an earlier response");
        }
        return HexFormat.fromHexDigitsToLong(text);
    }
}
