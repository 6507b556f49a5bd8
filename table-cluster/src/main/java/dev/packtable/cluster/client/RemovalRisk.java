package dev.packtable.cluster.client;

/** What an operator can accept in the removal of a node. */
public enum RemovalRisk {
    /** A move does not wait for a dead node that may have the last good copy of a cell. */
    DATA_LOSS,
    /** The node may be the last of its zone, although one of the other zones then holds a quorum. */
    FEWER_ZONES
}
