package dev.packtable.testkit.client;

import dev.packtable.testkit.pack.ObjectId;

/** One command of a push. The zero ID as {@code oldId} creates the ref, and as {@code newId} deletes it. */
public record RefUpdate(String name, ObjectId oldId, ObjectId newId) {}
