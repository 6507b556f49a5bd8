package dev.packtable.frontend.browse;

import java.util.stream.Stream;

/** Operations on the paths within a tree. The root's path is empty. */
final class TreePaths {
    private TreePaths() {}

    static String joinPath(String directory, String name) {
        return directory.isEmpty() ? name : directory + "/" + name;
    }

    static String getParent(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    static String getName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Returns the directories between {@code path} and the root, nearest first. */
    static Stream<String> streamAncestors(String path) {
        return Stream.iterate(getParent(path), ancestor -> !ancestor.isEmpty(), TreePaths::getParent);
    }
}
