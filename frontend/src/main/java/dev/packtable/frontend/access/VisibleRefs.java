package dev.packtable.frontend.access;

import dev.packtable.store.Ref;
import dev.packtable.store.Repository;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;

/** The refs of a repository that a caller may see. */
public final class VisibleRefs {
    /** The rules of gitrevisions(7), in order of precedence. */
    private static final List<String> EXPANSIONS =
            List.of("%s", "refs/%s", "refs/tags/%s", "refs/heads/%s", "refs/remotes/%s", "refs/remotes/%s/HEAD");

    private final Repository repository;

    public VisibleRefs(Repository repository) {
        this.repository = repository;
    }

    /** Returns the refs that a name such as {@code main} or {@code HEAD} can mean, in order of precedence. */
    public List<Ref> expandName(String name) {
        Stream<String> candidates = name.equals(Constants.HEAD)
                ? Stream.of(repository.getSettings().getHeadTarget())
                : EXPANSIONS.stream().map(expansion -> expansion.replace("%s", name));
        return candidates
                .flatMap(candidate -> repository.findRef(candidate).stream())
                .toList();
    }
}
