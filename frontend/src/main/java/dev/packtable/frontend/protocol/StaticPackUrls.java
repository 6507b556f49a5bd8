package dev.packtable.frontend.protocol;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.PackUrlSigner;
import dev.packtable.store.Repository;
import dev.packtable.store.StaticPack;
import java.time.Instant;
import java.util.List;

/** Creates the URLs of static packs under {@code baseUrl}, which has no trailing slash. */
record StaticPackUrls(String baseUrl, PackUrlSigner signer) {
    boolean hasScheme(List<String> schemes) {
        return schemes.stream().anyMatch(scheme -> baseUrl.startsWith(scheme + "://"));
    }

    /** {@code grant} must allow reading {@code repository}. */
    String formatUrl(Repository repository, StaticPack pack, Grant grant) {
        String url = baseUrl + "/" + repository.getSettings().name().value() + ".git/packs/" + pack.getName() + ".pack";
        Instant expiry = Instant.now().plus(PackUrlSigner.LIFETIME);
        return repository.getSettings().isPublic()
                ? url
                : url + "?" + signer.createQuery(repository, pack.getName(), grant.subject(), expiry);
    }
}
