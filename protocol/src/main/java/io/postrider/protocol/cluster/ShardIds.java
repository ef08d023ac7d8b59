package io.postrider.protocol.cluster;

/** The numbering of shards: the catalog, then the directory shards, then the data shards. */
public final class ShardIds {
    public static final int CATALOG = 0;
    public static final int DIRECTORY_COUNT = 8;
    public static final int FIRST_DATA_SHARD = 1 + DIRECTORY_COUNT;

    /** Set in the id of a data shard whose voters are at three sites. Its mailboxes move only to other such shards.
     * File names allow nine digits for a shard id. */
    public static final int CROSS_SITE_FLAG = 1 << 29;

    private ShardIds() {}

    public static boolean isCrossSiteShard(int shardId) {
        return shardId >= CROSS_SITE_FLAG;
    }

    /** Returns the directory shard of a mailbox name or sender name. */
    public static int getDirectoryShard(String name) {
        return 1 + Math.floorMod((name.hashCode() * 0x9e3779b9) >>> 16, DIRECTORY_COUNT);
    }

    public static boolean isDataShard(int shardId) {
        return shardId >= FIRST_DATA_SHARD;
    }
}
