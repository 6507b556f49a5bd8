package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.browse.CommitInfo;
import dev.packtable.frontend.browse.RepositoryBrowser;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.DatedRef;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Ref;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists refs by name or by committer date. */
final class RefListEndpoint {
    private static final Pattern DATED_POSITION = Pattern.compile("(\\p{XDigit}{1,16}):(.+)", Pattern.DOTALL);

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record RefJson(
            String name,
            @Nullable String nameBase64,
            String id,
            @Nullable String peeledId) {
        static RefJson from(Ref ref) {
            return new RefJson(
                    Latin1Strings.toText(ref.name()),
                    Latin1Strings.toBase64UnlessUtf8(ref.name()),
                    ref.id().name(),
                    ref.peeledId() == null ? null : ref.peeledId().name());
        }
    }

    record RefCommitJson(
            @JsonUnwrapped RefJson ref, @Nullable CommitInfo commit) {}

    private final RepositoryAccess access;

    RefListEndpoint(RepositoryAccess access) {
        this.access = access;
    }

    void listRefs(ApiCall call) throws IOException {
        boolean isByDate = switch (call.exchange().getQueryParameter("order", "name")) {
            case "name" -> false;
            case "committer_date" -> true;
            default -> throw new InvalidRequestException("order must be name or committer_date");
        };
        if (isByDate || call.getFlag("commit")) {
            call.acquireSlot(Workload.BROWSE);
            call.permit().runWithCpuPermit(() -> sendRefs(call, isByDate));
        } else {
            sendRefs(call, /* isByDate= */ false);
        }
    }

    private void sendRefs(ApiCall call, boolean isByDate) throws IOException {
        RepositoryBrowser browser =
                new RepositoryBrowser(access.openReadable(call.grant(), call.getRepositoryName()), call.grant());
        if (isByDate) {
            browser.loadMetadata();
        }
        String prefix = call.exchange().getQueryParameter("prefix", "");
        Page<Ref> page = isByDate
                ? listByDate(call, browser, prefix)
                : Page.collect(
                        browser.getRefs().streamRefs(prefix, call.getPagePosition()), call.getPageSize(), Ref::name);
        if (!call.getFlag("commit")) {
            call.sendJson(page.toJson("refs", RefJson::from));
            return;
        }
        browser.prefetchObjects(page.items().stream().map(RefListEndpoint::getPeeledId));
        List<RefCommitJson> items = new ArrayList<>();
        for (Ref ref : page.items()) {
            items.add(new RefCommitJson(RefJson.from(ref), browser.findCommitInfo(getPeeledId(ref))));
        }
        call.sendJson(new Page<>(items, page.nextPageToken()).toJson("refs", item -> item));
    }

    private static Page<Ref> listByDate(ApiCall call, RepositoryBrowser browser, String prefix) {
        List<DatedRef> refs = browser.getHistory()
                .listRefsByDate(
                        prefix,
                        /* includesHidden= */ !browser.getRefs().isFiltered(),
                        parseDatedPosition(call.getPagePosition()),
                        call.getPageSize() + 1);
        Page<DatedRef> page = Page.collect(
                refs.stream(),
                call.getPageSize(),
                last -> Long.toHexString(last.commitTime()) + ":" + last.ref().name());
        return new Page<>(page.items().stream().map(DatedRef::ref).toList(), page.nextPageToken());
    }

    private static @Nullable DatedRef parseDatedPosition(String position) {
        if (position.isEmpty()) {
            return null;
        }
        Matcher match = DATED_POSITION.matcher(position);
        if (!match.matches()) {
            throw Page.createTokenError();
        }
        return new DatedRef(
                new Ref(match.group(2), ObjectId.zeroId(), null), Long.parseUnsignedLong(match.group(1), 16));
    }

    private static ObjectId getPeeledId(Ref ref) {
        return requireNonNullElse(ref.peeledId(), ref.id());
    }
}
