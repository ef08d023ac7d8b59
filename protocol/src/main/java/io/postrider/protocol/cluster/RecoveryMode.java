package io.postrider.protocol.cluster;

/** What an operator accepts in order to revive shards that have no leader. */
public enum RecoveryMode {
    /** A quorum is up but cannot confirm that its disks are current. */
    TRUST_DISKS,
    /** Also continues from a single replica, which may lack acknowledged entries. */
    ACCEPT_DATA_LOSS
}
