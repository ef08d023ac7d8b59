package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/** Runs the TLS engine of one connection on the buffers of its loop. It sends no close_notify: frames have a length. */
final class TlsSession {
    /** At least the free space that an engine demands for one record. */
    static final int MAX_RECORD_BYTES = 20 << 10;

    private static final byte[] NO_BYTES = new byte[0];

    private final SSLEngine engine;
    private final LoopBuffers buffers;
    private final SocketWriter writer;
    private final Runnable handshakeListener;
    private final TlsRecordSizer recordSizer = new TlsRecordSizer();
    private byte[] partialRecord = NO_BYTES;
    private boolean isEstablished;

    /** {@code handshakeListener} runs once, before any plaintext is returned. The caller flushes the handshake's records. */
    TlsSession(SSLEngine engine, LoopBuffers buffers, SocketWriter writer, Runnable handshakeListener) {
        this.engine = engine;
        this.buffers = buffers;
        this.writer = writer;
        this.handshakeListener = handshakeListener;
    }

    /** Also leaves space for the engine's own messages, such as session tickets. */
    static int getMaxEncryptedBytes(int plaintextBytes) {
        return plaintextBytes + plaintextBytes / 32 + 2 * MAX_RECORD_BYTES;
    }

    void startHandshake() throws SSLException {
        engine.beginHandshake();
        continueHandshake(engine.getHandshakeStatus());
    }

    /** Returns the record size for a flush of {@code byteCount} bytes. */
    int chooseRecordBytes(long byteCount, long nowNs) {
        return recordSizer.chooseRecordBytes(byteCount, nowNs);
    }

    /** Appends all of {@code plaintext} to {@code output}, in records of at most {@code recordBytes}. */
    void encryptBytes(ByteBuffer plaintext, int recordBytes, ByteBuffer output) throws SSLException {
        int end = plaintext.limit();
        while (plaintext.position() < end) {
            plaintext.limit(Math.min(end, plaintext.position() + recordBytes));
            SSLEngineResult result = engine.wrap(plaintext, output);
            if (result.getStatus() != Status.OK || result.bytesProduced() == 0) {
                throw new SSLException("cannot encrypt a record: " + result);
            }
        }
    }

    /** Consumes a part of {@code input}, and returns the plaintext of the complete records. It is valid until the next call. */
    ByteBuf decryptBytes(ByteBuf input) throws SSLException {
        try {
            return decryptRecords(input);
        } catch (RuntimeException exception) {
            // The engine parses the bytes of anyone who can connect, and an uncaught exception would stop the node.
            throw new SSLException("the TLS engine failed", exception);
        }
    }

    private ByteBuf decryptRecords(ByteBuf input) throws SSLException {
        ByteBuffer records = buffers.records.clear();
        if (partialRecord.length > 0) {
            records.put(partialRecord);
        }
        input.readBytes(records.limit(Math.min(records.capacity(), records.position() + input.readableBytes())));
        records.flip();
        ByteBuffer plaintext = buffers.plaintextView.clear();
        for (boolean canContinue = true; canContinue; ) {
            SSLEngineResult result = engine.unwrap(records, plaintext);
            if (result.getStatus() == Status.CLOSED || result.getStatus() == Status.BUFFER_OVERFLOW) {
                throw new SSLException("cannot decrypt a record: " + result);
            }
            // BoringSSL can report the end of the handshake only in the call after its last record.
            canContinue = continueHandshake(result.getHandshakeStatus())
                    || (result.bytesConsumed() > 0 && (records.hasRemaining() || !isEstablished));
        }
        if (records.remaining() >= MAX_RECORD_BYTES) {
            throw new SSLException("an incomplete record has " + records.remaining() + " bytes");
        }
        partialRecord = NO_BYTES;
        if (records.hasRemaining()) {
            partialRecord = new byte[records.remaining()];
            records.get(partialRecord);
        }
        return buffers.plaintext.setIndex(0, plaintext.position());
    }

    void releaseEngine() {
        ReferenceCountUtil.release(engine);
    }

    /** Runs the steps that need no input, and returns whether they made progress. */
    private boolean continueHandshake(HandshakeStatus initialStatus) throws SSLException {
        HandshakeStatus status = initialStatus;
        boolean hasProgress = false;
        while (status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP) {
            Runnable task = engine.getDelegatedTask();
            if (task != null) {
                task.run();
                status = engine.getHandshakeStatus();
            } else {
                SSLEngineResult result = writeHandshakeRecord();
                if (result.bytesProduced() == 0 && result.getHandshakeStatus() == status) {
                    break;
                }
                status = result.getHandshakeStatus();
            }
            hasProgress = true;
        }
        if (status == HandshakeStatus.FINISHED && !isEstablished) {
            isEstablished = true;
            handshakeListener.run();
        }
        return hasProgress;
    }

    private SSLEngineResult writeHandshakeRecord() throws SSLException {
        SSLEngineResult result = engine.wrap(ByteBuffer.wrap(NO_BYTES), buffers.output.clear());
        writer.deferBytes(buffers.output.flip());
        if (result.getStatus() != Status.OK) {
            throw new SSLException("cannot continue the handshake: " + result);
        }
        return result;
    }
}
