package dev.packtable.frontend.access;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RawRef;
import dev.packtable.store.Ref;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryVersion;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.eclipse.jgit.lib.Constants;

/** The refs of a repository that a caller may see. Only its admins see the hidden ones. */
public final class VisibleRefs {
    /** The rules of gitrevisions(7), in order of precedence. */
    private static final List<String> EXPANSIONS =
            List.of("%s", "refs/%s", "refs/tags/%s", "refs/heads/%s", "refs/remotes/%s", "refs/remotes/%s/HEAD");

    private final Repository repository;
    private final RepositorySettings settings;
    private final boolean isFiltered;
    private final RefPatterns advertisedRefs;

    public VisibleRefs(Repository repository, Grant grant) {
        this(repository, grant, RefPatterns.UNLIMITED);
    }

    private VisibleRefs(Repository repository, Grant grant, RefPatterns advertisedRefs) {
        this.advertisedRefs = advertisedRefs;
        this.repository = repository;
        settings = repository.getSettings();
        isFiltered = settings.mayHideRefs() && !grant.isRefAdmin(repository);
        if (isFiltered) {
            settings.checkConfirmed();
        }
    }

    /** Returns the refs of a push's advertisement: those that {@code grant} may change, and the default branch. */
    public static VisibleRefs forPush(Repository repository, Grant grant) {
        return new VisibleRefs(repository, grant, grant.getRefPatterns(Permission.WRITE, repository));
    }

    /** Returns whether {@link #scanAdvertisedRefs} depends on the ref patterns of the caller. */
    public boolean isLimited() {
        return advertisedRefs.isLimited();
    }

    /** Unless one {@link #isLimited}, two instances have the same refs if their versions and {@link #isFiltered} are equal. */
    public RepositoryVersion getVersion() {
        return repository.getVersion();
    }

    public ObjectFormat getObjectFormat() {
        return repository.getObjectFormat();
    }

    public boolean isFiltered() {
        return isFiltered;
    }

    public String getHeadTarget() {
        return settings.getHeadTarget();
    }

    public boolean isVisible(String name) {
        return !isFiltered || !settings.isHidden(name);
    }

    public Optional<Ref> findRef(String name) {
        return isVisible(name) ? repository.findRef(name) : Optional.empty();
    }

    /** As {@link Repository#listRefs}. */
    public Iterable<Ref> listRefs(String prefix, String after) {
        return isFiltered ? () -> streamRefs(prefix, after).iterator() : repository.listRefs(prefix, after);
    }

    public Stream<Ref> streamRefs(String prefix, String after) {
        return StreamSupport.stream(repository.listRefs(prefix, after).spliterator(), false)
                .filter(ref -> isVisible(ref.name()));
    }

    /** As {@link Repository#scanRefs}. */
    public void scanRefs(String prefix, RawRef.Visitor visitor) throws IOException {
        repository.scanRefs(prefix, isFiltered ? ref -> !isVisible(ref.getName()) || visitor.visitRef(ref) : visitor);
    }

    /** Passes the refs of a protocol v0 advertisement to {@code visitor}, which must not end the scan. No other ref is read. */
    public void scanAdvertisedRefs(RawRef.Visitor visitor) throws IOException {
        for (String element : advertisedRefs.streamElements(getHeadTarget()).toList()) {
            if (RefPatterns.isPrefix(element)) {
                scanRefs(element, visitor);
            } else if (isVisible(element)) {
                repository.scanRefs(element, ref -> ref.getNameLength() == element.length() && visitor.visitRef(ref));
            }
        }
    }

    /** Returns the refs that a name such as {@code main} or {@code HEAD} can mean, in order of precedence. */
    public List<Ref> expandName(String name) {
        Stream<String> candidates = name.equals(Constants.HEAD)
                ? Stream.of(getHeadTarget())
                : EXPANSIONS.stream().map(expansion -> expansion.replace("%s", name));
        return candidates.flatMap(candidate -> findRef(candidate).stream()).toList();
    }
}
