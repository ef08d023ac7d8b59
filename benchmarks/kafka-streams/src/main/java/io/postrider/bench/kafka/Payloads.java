package io.postrider.bench.kafka;

import io.postrider.bench.peer.PeerTraffic;
import java.nio.ByteBuffer;

/** The byte positions in a message and in a key's state. An output is a message's header followed by the state. */
final class Payloads {
    static final int KEY = 0;
    static final int SENDER_ID = 4;
    static final int SEQUENCE = 8;
    static final int READING = 16;
    static final int SENT_AT = 24;
    static final int HEADER_BYTES = 32;

    static final int COUNT = 0;
    static final int SUM = 8;
    static final int LAST_SEQUENCE = 16;
    static final int GAP_COUNT = 24;
    static final int STATE_BYTES = 28;

    private Payloads() {}

    /** Keys are ranks, so this spreads the hot keys evenly. */
    static int getPartition(byte[] key) {
        return ByteBuffer.wrap(key).getInt() % PeerTraffic.PARTITION_COUNT;
    }
}
