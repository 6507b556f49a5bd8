package dev.packtable.store;

import java.util.List;

/**
 * The result of maintenance.
 *
 * @param lostObjectIds a sample of the objects that cannot be read
 * @param affectedRepositories the repositories that reach a lost object, or have lost a part of their ref log
 * @param repairedRepositories the repositories in which verify has corrected object numbers; no ref has changed its ID
 * @param unverifiedNodeIds the storage nodes whose copies verify could not check or repair
 */
public record MaintenanceReport(
        long removedObjectCount,
        long verifiedObjectCount,
        long repairedCopyCount,
        long lostObjectCount,
        List<ObjectId> lostObjectIds,
        List<RepositoryName> affectedRepositories,
        List<RepositoryName> repairedRepositories,
        List<String> unverifiedNodeIds) {}
