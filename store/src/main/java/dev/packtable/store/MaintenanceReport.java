package dev.packtable.store;

import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The result of maintenance.
 *
 * @param lostObjectIds a sample of the objects that cannot be read
 * @param affectedRepositories the repositories that reach a lost object, or have lost a part of their ref log
 */
public record MaintenanceReport(
        long removedObjectCount,
        long verifiedObjectCount,
        long repairedCopyCount,
        long lostObjectCount,
        List<ObjectId> lostObjectIds,
        List<RepositoryName> affectedRepositories) {}
