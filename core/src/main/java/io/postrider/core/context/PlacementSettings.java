package io.postrider.core.context;

/**
 * Tuning values for the cost of mailboxes and the balancing of a leader's load. See journal/design/divisible-load.md.
 *
 * @param messageCostNs the CPU time of a message on its leader's machine, without the handlers
 * @param requestCostNs the same for the packets and wake-ups of a request, on a one-core virtual machine
 * @param minObservedMs how long a leader measures its mailboxes before it sheds some
 * @param minActiveRate the messages per second from which a shard is worth merging, and cheap to add to
 * @param warmMessageCount the messages after which a leader's code is compiled
 * @param overloadMs how long a machine is too busy before its leader moves mailboxes away
 * @param roundIntervalMs the least time between two rounds of such moves, in which the machines' mean loads adjust
 * @param mergeIntervalMs how often an active shard looks for a fuller one that has room for its mailboxes
 * @param packedMoveRate the moves per second with which a leader on one core relieves or merges its shard
 * @param slowEntryMs the duration of log entries from which a saturated source refuses a costly mailbox's messages before the
 *     reservation. With faster entries, they wait less at the source.
 * @param logsMoves whether the node logs the steps of busy and slow moves
 */
public record PlacementSettings(
        int messageCostNs,
        int requestCostNs,
        int minObservedMs,
        int minActiveRate,
        int warmMessageCount,
        int overloadMs,
        int roundIntervalMs,
        int mergeIntervalMs,
        int packedMoveRate,
        int slowEntryMs,
        boolean logsMoves) {
    public static final PlacementSettings DEFAULT = createDefault(true);

    public static PlacementSettings createDefault(boolean logsMoves) {
        return new PlacementSettings(2500, 250_000, 2000, 10, 20_000, 5000, 8000, 15_000, 160, 40, logsMoves);
    }
}
