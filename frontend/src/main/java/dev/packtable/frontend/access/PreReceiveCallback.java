package dev.packtable.frontend.access;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.RefUpdateJson;
import dev.packtable.store.PendingPush;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RequestCpu;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the forge to approve ref updates. Anything but a timely, well-formed answer rejects them all. Thread-safe. */
record PreReceiveCallback(URI url, ForgeClient forge) {
    private static final Logger LOG = LoggerFactory.getLogger(PreReceiveCallback.class);
    private static final String SUBJECT = "packtable-pre-receive";

    /** {@code fastForward} is null for a creation or deletion. */
    record Update(
            @JsonUnwrapped RefUpdateJson ref, @Nullable Boolean fastForward) {}

    record Request(
            String repository,
            String repositoryId,
            String subject,
            List<Update> updates,
            List<String> pushOptions,
            long objectCount,
            long totalObjectBytes,
            long maxObjectBytes,
            @Nullable String objectToken) {}

    /** {@code rejections} has a reason by ref name, and is empty to approve every update. */
    record Response(@Nullable Map<String, String> rejections) {}

    /** As {@link dev.packtable.store.PushPolicy#findRejections}. */
    Map<String, String> findRejections(RepositoryName name, Grant grant, PendingPush push, List<String> options) {
        List<Update> updates = push.commands().stream()
                .map(command -> new Update(
                        RefUpdateJson.from(command),
                        (command.isCreate() || command.isDelete())
                                ? null
                                : !push.nonFastForwardRefNames().contains(command.name())))
                .toList();
        LongSummaryStatistics sizes = push.objectSizes();
        Map<String, String> rejections = new HashMap<>();
        try (PendingPush.Quarantine quarantine = push.quarantine().get().orElse(null)) {
            Map<String, String> reasons = requestReasons(new Request(
                    name.value(),
                    push.repositoryId(),
                    grant.subject(),
                    updates,
                    options,
                    sizes.getCount(),
                    sizes.getSum(),
                    Math.max(0, sizes.getMax()),
                    quarantine == null ? null : createObjectToken(quarantine)));
            for (RefCommand command : push.commands()) {
                String reason = reasons.get(Latin1Strings.toText(command.name()));
                if (reason != null) {
                    rejections.put(command.name(), "pre-receive callback declined: " + Latin1Strings.fromText(reason));
                }
            }
        } catch (UnknownOutcomeException e) {
            // Only the quarantine's cell is in doubt. No ref has changed.
            throw new UnavailableException("storage did not confirm a write for the pre-receive callback", e);
        } catch (IOException e) {
            LOG.warn("the pre-receive callback failed: {}", e.toString());
            push.commands()
                    .forEach(command -> rejections.put(command.name(), "pre-receive callback failed, retry later"));
        }
        return rejections;
    }

    /** The expiry matters if the quarantine is never closed. The extra second makes up for rounding {@code exp} down. */
    private String createObjectToken(PendingPush.Quarantine quarantine) {
        return forge.getSigner()
                .createToken(
                        new Grant(SUBJECT, Permission.READ, List.of(), quarantine.getId()),
                        forge.getTimeout().plusSeconds(1));
    }

    private Map<String, String> requestReasons(Request request) throws IOException {
        // The callback's own reads can need the CPU permit.
        Map<String, String> reasons = RequestCpu.callWithoutCpuPermit(
                        () -> forge.postJson(url, SUBJECT, request, Response.class))
                .rejections();
        if (reasons == null) {
            throw new IOException("the answer has no rejections field");
        }
        // A misspelled name must not approve the update that it was meant to reject.
        if (!request.updates().stream()
                .map(update -> update.ref().name())
                .collect(Collectors.toSet())
                .containsAll(reasons.keySet())) {
            throw new IOException("rejections names a ref that is not in updates");
        }
        return reasons;
    }
}
