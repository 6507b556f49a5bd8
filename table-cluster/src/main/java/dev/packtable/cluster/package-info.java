/**
 * The replicated table's entry points, {@link dev.packtable.cluster.StorageNode} and
 * {@link dev.packtable.cluster.TableClient}. They connect the replication code in the subpackages to real threads,
 * sockets and disks. Other modules use only this package.
 */
@NullMarked
package dev.packtable.cluster;

import org.jspecify.annotations.NullMarked;
