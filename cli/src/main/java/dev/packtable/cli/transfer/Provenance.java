package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * What an import last wrote under one name. It outlives a rename or deletion of the repository.
 *
 * @param origin as in {@link SourceRepository}
 * @param published whether the repository is known to have received its name, or the refs of an adoption
 * @param refDigests the digest of its refs; while a push or a change of settings is in flight, those before and after it;
 *     none if its unfinished copy was deleted
 * @param settings the source's settings
 * @param updateCount grows with each update, so that even one without changes fails a slower one's compare-and-swap
 */
public record Provenance(
        String origin,
        String repositoryId,
        boolean published,
        List<String> refDigests,
        JsonNode settings,
        long updateCount) {
    public static final String KEY_PREFIX = "import-";

    public static String getKey(RepositoryName name) {
        return KEY_PREFIX + DigestUtils.sha256Hex(name.value());
    }

    static TransferRecord<Provenance> read(ApiClient api, RepositoryName name)
            throws IOException, InterruptedException {
        return TransferRecord.read(api, getKey(name), Provenance.class);
    }

    /** Keeps the value of {@code record} under another key if it describes an earlier repository of the name than {@code nextId}. */
    static void copyBeforeReplacement(ApiClient api, TransferRecord<Provenance> record, String nextId)
            throws IOException, InterruptedException {
        Provenance earlier = record.findValue().orElse(null);
        if (earlier != null && earlier.published && !earlier.repositoryId.equals(nextId)) {
            TransferRecord<Provenance> copy =
                    TransferRecord.read(api, KEY_PREFIX + earlier.repositoryId, Provenance.class);
            if (copy.findValue().map(Provenance::updateCount).orElse(0L) <= earlier.updateCount) {
                copy.writeValue(earlier);
            }
        }
    }

    static String computeDigest(Map<String, String> refs) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        new TreeMap<>(refs).forEach((name, id) -> DigestUtils.updateDigest(digest, id + " " + name + "\n"));
        return HexFormat.of().formatHex(digest.digest());
    }

    boolean hasRefs(Map<String, String> refs) {
        return refDigests.contains(computeDigest(refs));
    }

    boolean hasWriteInFlight() {
        return refDigests.size() > 1;
    }

    boolean isUnfinishedAdoption() {
        return !published && hasWriteInFlight();
    }

    /** Returns whether the import may have given the repository its name, without recording that. */
    boolean hasRenameInFlight() {
        return !published && refDigests.size() == 1;
    }

    boolean linksSourceTo(SourceRepository source, String liveId) {
        return origin.equals(source.origin()) && repositoryId.equals(liveId);
    }

    Provenance withRefs(List<Map<String, String>> possibleRefs) {
        return new Provenance(
                origin,
                repositoryId,
                published,
                possibleRefs.stream().map(Provenance::computeDigest).toList(),
                settings,
                updateCount);
    }

    Provenance markPublished() {
        return new Provenance(origin, repositoryId, true, refDigests, settings, updateCount);
    }

    Provenance withUpdateCount(long newUpdateCount) {
        return new Provenance(origin, repositoryId, published, refDigests, settings, newUpdateCount);
    }
}
