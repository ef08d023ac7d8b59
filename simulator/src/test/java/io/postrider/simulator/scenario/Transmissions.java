package io.postrider.simulator.scenario;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;

/** Classifies frames for network filters. */
public final class Transmissions {
    private Transmissions() {}

    /** Returns whether {@code frame} can apply a client's change. Its first transmission only fetches the ticket. */
    public static boolean hasTicket(FrameType type, Slice frame) {
        return type == FrameType.REQUEST
                && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute execute
                && execute.groups().getFirst().operation() instanceof Operation.Deduplicated
                && execute.groups().getFirst().items().getFirst().resumeToken() != 0;
    }

    /** Returns whether {@code frame} can apply a client's creation. */
    public static boolean hasCreationTicket(FrameType type, Slice frame) {
        return type == FrameType.REQUEST
                && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.Create create
                && create.ticket() != null;
    }

    /** Returns the repeat of the creation {@code request} with the ticket of {@code issued}. */
    public static Request addTicket(Request request, DirectoryResponse.TicketIssued issued) {
        DirectoryRequest.Create create = (DirectoryRequest.Create) request;
        return new DirectoryRequest.Create(
                create.token(), create.mailboxes(), create.groups(), create.controller(), issued.ticket());
    }
}
