package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.Unpooled;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.Role;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the seeds as a regression test, and fuzzes when {@code JAZZER_FUZZ=1} is set. */
class WireFuzzTest {
    static Stream<byte[]> createSeeds() {
        Request execute = new DataRequest.Execute(List.of(new DataRequest.OperationGroup(
                new Operation.GetBriefcase("group"), List.of(new DataRequest.Item(1, RequestId.NONE, 0)))));
        return Stream.of(
                        RequestFrame.CODEC.encode(new RequestFrame(1, 9, execute)),
                        RequestFrame.CODEC.encode(new RequestFrame(1, 1, new DirectoryRequest.LookUp(List.of("a")))),
                        ResponseFrame.CODEC.encode(
                                new ResponseFrame(1, new DataResponse.Executed(List.of(OperationResult.COMPLETED)))),
                        Handshake.CODEC.encode(new Handshake.Hello("id", Role.NODE, 1, 2, 3, 4, new byte[16], "")),
                        Slice.of(new byte[] {2, 0, 0, 0, 1, 7, 8, 0, 0, 0, 0, 2}))
                .map(Slice::copyBytes);
    }

    @MethodSource("createSeeds")
    @FuzzTest(maxDuration = "60s")
    void decodersThrowOnlyMalformedDataException(byte[] input) {
        checkCodec(RequestFrame.CODEC, input);
        checkCodec(ResponseFrame.CODEC, input);
        checkCodec(Handshake.CODEC, input);
        assertThat(splitFrames(input, 3)).isEqualTo(splitFrames(input, input.length));
    }

    private static <T> void checkCodec(Codec<T> codec, byte[] input) {
        T value;
        try {
            value = codec.decode(Slice.of(input));
        } catch (MalformedDataException _) {
            return;
        }
        Slice encoded = codec.encode(value);
        assertThat(codec.encode(codec.decode(encoded)).copyBytes()).isEqualTo(encoded.copyBytes());
    }

    private static List<String> splitFrames(byte[] input, int readBytes) {
        List<String> events = new ArrayList<>();
        FrameDecoder decoder = new FrameDecoder(new FrameDecoder.Listener() {
            @Override
            public int getMaxFrameBytes() {
                return 512;
            }

            @Override
            public void onFrame(int typeCode, Slice content) {
                events.add(typeCode + ":" + HexFormat.of().formatHex(content.copyBytes()));
            }
        });
        try {
            for (int offset = 0; offset < input.length; offset += readBytes) {
                decoder.decodeFrames(Unpooled.wrappedBuffer(input, offset, Math.min(readBytes, input.length - offset)));
            }
        } catch (MalformedDataException exception) {
            events.add(exception.getMessage());
        }
        return events;
    }
}
