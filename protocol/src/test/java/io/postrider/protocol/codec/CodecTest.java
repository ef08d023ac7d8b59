package io.postrider.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.Role;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
    private static final Codec<Shape> CODEC = Codec.of(Shape.class);

    sealed interface Shape {}

    @Tag(1)
    record Point(int x, long y, @Nullable String label, List<Long> weights, Role role) implements Shape {}

    @Tag(200)
    record Origin() implements Shape {}

    private record Original(int count) {}

    private record Extended(
            int count,
            long total,
            boolean isSet,
            double ratio,
            String text,
            List<Long> values,
            Role role,
            Original nested,
            @Nullable Long optional,
            @Nullable Shape shape) {}

    private record Sparse(
            int count,
            @Field(4) String text,
            List<Long> values,
            @Field(62) long last) {}

    private record Duplicate(int count, @Field(0) long total) {}

    @Test
    void fieldNumbersIdentifyComponents() {
        Codec<Sparse> codec = Codec.of(Sparse.class);
        Sparse value = new Sparse(7, "a", List.of(1L), 9);
        Extended extended = new Extended(7, 0, false, 0, "a", List.of(1L), Role.DEVICE, new Original(0), null, null);

        assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
        assertThat(Codec.of(Extended.class).decode(codec.encode(new Sparse(7, "a", List.of(1L), 0))))
                .isEqualTo(extended);
        assertThatThrownBy(() -> codec.decode(Slice.of(new byte[] {2, 1}))).hasMessageContaining("unknown component");
    }

    @Test
    void repeatedFieldNumberIsRefused() {
        assertThatThrownBy(() -> Codec.of(Duplicate.class).encode(new Duplicate(1, 2)))
                .hasMessageEndingWith("Duplicate.total has field number 0; expected 1 to 62");
    }

    @Test
    void absentComponentsGetTheirDefaults() {
        assertThat(Codec.of(Extended.class).decode(Codec.of(Original.class).encode(new Original(7))))
                .isEqualTo(new Extended(7, 0, false, 0, "", List.of(), Role.DEVICE, new Original(0), null, null));
    }

    @Test
    void distinguishesZeroFromNullAndNegativeZero() {
        Extended value =
                new Extended(-1, -1, true, -0.0, "", List.of(0L), Role.NODE, new Original(0), 0L, new Origin());
        Slice encoded = Codec.of(Extended.class).encode(value);

        assertThat(Codec.of(Extended.class).decode(encoded)).isEqualTo(value);
        assertThatThrownBy(() -> Codec.of(Original.class).decode(encoded)).hasMessageContaining("unknown component");
    }

    @Test
    void roleLimitsTheElementsOfAllListsInARequest() {
        DataRequest.OperationGroup group = new DataRequest.OperationGroup(
                new Operation.Locate(), Collections.nCopies(1 << 17, new DataRequest.Item(0, RequestId.NONE, 0)));
        RequestFrame frame = new RequestFrame(1, 1, new DataRequest.Execute(List.of(group, group)));
        Slice bytes = RequestFrame.CODEC.encode(frame);
        assertThat(RequestFrame.decodeFrame(bytes, Role.OPERATOR)).isEqualTo(frame);
        assertThatThrownBy(() -> RequestFrame.decodeFrame(bytes, Role.DEVICE))
                .isInstanceOf(MalformedDataException.class)
                .hasMessage("list has 131072 elements; the limit allows 131070 more");
    }

    @Test
    void storedCodecReadsBothFormats() {
        Codec<Target> codec = Codec.ofStored(Target.class);
        Target target = Target.ofSite("a");

        assertThat(codec.decode(Slice.of(new byte[] {1, 1, 'a', 0, 0}))).isEqualTo(target);
        assertThat(codec.encode(target).copyBytes()).containsExactly(0x80, 0, 1, 1, 'a');
        assertThat(codec.decode(codec.encode(target))).isEqualTo(target);
    }

    @Property(seed = "1", tries = 300)
    void decodesWhatItEncoded(@ForAll int x, @ForAll long y, @ForAll String label, @ForAll List<Long> weights) {
        Point point = new Point(x, y, x % 2 == 0 ? label : null, weights, Role.NODE);
        assertThat(CODEC.decode(CODEC.encode(point))).isEqualTo(point);
    }

    @Test
    void writerKeepsGrowingGeometricallyAboveOneGibibyte() {
        assertThat(ByteWriter.chooseCapacity(1 << 30, (1 << 30) + 1)).isGreaterThan(3 << 29);
        assertThatThrownBy(() -> ByteWriter.chooseCapacity(1 << 30, 1L << 31)).hasMessageContaining("2147483648 bytes");
    }

    @Test
    void distinguishesUnionMembers() {
        assertThat(CODEC.decode(CODEC.encode(new Origin()))).isEqualTo(new Origin());
    }

    @Test
    void refusesEveryTruncation() {
        Slice encoded = CODEC.encode(new Point(-1, Long.MAX_VALUE, "probe", List.of(1L, 2L), Role.DEVICE));
        for (int length = 0; length < encoded.length(); length++) {
            Slice truncated = new Slice(encoded.array(), 0, length);
            assertThatThrownBy(() -> CODEC.decode(truncated)).isInstanceOf(MalformedDataException.class);
        }
    }

    @Property
    void variableLengthIntegersHaveOneEncodingAtAnyCapacity(@ForAll long bits, @ForAll byte shift) {
        long value = bits >>> shift;
        ByteWriter exact = new ByteWriter(0);
        ByteWriter ample = new ByteWriter(16);
        exact.writeVarLong(value);
        ample.writeVarLong(value);

        assertThat(ample.toByteArray()).isEqualTo(exact.toByteArray());
        assertThat(new ByteReader(ample.toSlice()).readVarLong()).isEqualTo(value);
    }
}
