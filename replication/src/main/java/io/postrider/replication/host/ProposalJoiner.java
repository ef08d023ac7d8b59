package io.postrider.replication.host;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.replication.store.LogRecord;

/** Joins the parts of a committed proposal in one array, for which it holds a reservation of heap space. */
final class ProposalJoiner {
    private final ByteWriter writer;
    private final Cancellable reservation;
    private long nextIndex;

    ProposalJoiner(long firstIndex, int maxBytes, Cancellable reservation) {
        this.reservation = reservation;
        writer = new ByteWriter(maxBytes);
        nextIndex = firstIndex;
    }

    long getNextIndex() {
        return nextIndex;
    }

    void addPart(LogRecord entry) {
        writer.writeRaw(
                entry.payload().array(),
                entry.payload().offset(),
                entry.payload().length());
        nextIndex++;
    }

    Slice getProposal() {
        return writer.toSlice();
    }

    void releaseReservation() {
        reservation.cancel();
    }
}
