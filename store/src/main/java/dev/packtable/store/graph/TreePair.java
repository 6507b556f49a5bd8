package dev.packtable.store.graph;

/** The numbers of a tree and of the tree that it is compared with. */
public record TreePair(int tree, int counterpart) {}
