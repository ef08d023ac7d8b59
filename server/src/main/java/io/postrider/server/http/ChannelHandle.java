package io.postrider.server.http;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Principal;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * All that a node needs to continue a channel, so that no node keeps state for HTTP senders. The mailbox verifies it at each use.
 *
 * @param signature ignored; only handles of 0.5.0 have one
 * @param location the {@link LocationHandles} text at the opening, or empty
 */
record ChannelHandle(
        String mailbox,
        long mailboxId,
        int channelId,
        String sender,
        long generation,
        String signature,
        String location) {
    private static final int VERSION = 1;
    private static final Codec<ChannelHandle> CODEC = Codec.ofStored(ChannelHandle.class);

    static ChannelHandle parseText(String text) {
        try {
            ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text));
            if (reader.readByte() == VERSION) {
                ChannelHandle handle = CODEC.read(reader);
                int checksum = computeChecksum(reader.getArray(), reader.getPosition());
                if (reader.readInt() == checksum && !reader.hasRemaining()) {
                    return handle;
                }
            }
        } catch (IllegalArgumentException | MalformedDataException _) {
            // Reported like a wrong checksum.
        }
        throw Parameters.createInvalidArgument("channel is not a handle that POST /v1/channels returned");
    }

    SenderIdentity createIdentity(Principal principal) {
        return new SenderIdentity(SenderIdentity.Kind.NAMED, sender, generation, "", principal.getName());
    }

    Operation createQuery(Principal principal) {
        return new Operation.GetChannel(createIdentity(principal));
    }

    /** Returns whether {@code result}, the answer to {@link #createQuery}, describes this channel. */
    boolean matchesChannel(OperationResult result) {
        return result instanceof OperationResult.ChannelState state
                && state.channelId() == channelId
                && state.generation() == generation;
    }

    String formatText() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(VERSION);
        CODEC.write(writer, this);
        writer.writeInt(computeChecksum(writer.getArray(), writer.getSize()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
