package io.postrider.transport;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.LittleEndian;

/** Gives a rejection the same layout in every wire version, so that a peer with another version can report it. */
final class HandshakeCodec implements Codec<Handshake> {
    private static final int REJECTION_MAGIC = 0xdf95789e;
    private static final Codec<Handshake> VERSIONED_CODEC = Codec.of(Handshake.class);

    @Override
    public void write(ByteWriter writer, Handshake message) {
        if (message instanceof Handshake.Rejected rejected) {
            writer.writeInt(REJECTION_MAGIC);
            writer.writeString(rejected.reason());
            writer.writeBoolean(rejected.permanent());
        } else {
            VERSIONED_CODEC.write(writer, message);
        }
    }

    @Override
    public Handshake read(ByteReader reader) {
        if (reader.getRemaining() < Integer.BYTES
                || LittleEndian.getInt(reader.getArray(), reader.getPosition()) != REJECTION_MAGIC) {
            return VERSIONED_CODEC.read(reader);
        }
        reader.skip(Integer.BYTES);
        return new Handshake.Rejected(reader.readString(), reader.readBoolean());
    }
}
