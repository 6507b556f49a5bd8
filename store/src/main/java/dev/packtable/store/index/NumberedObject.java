package dev.packtable.store.index;

/** An object's number in its pool, and its type. */
public record NumberedObject(int number, int type) {}
