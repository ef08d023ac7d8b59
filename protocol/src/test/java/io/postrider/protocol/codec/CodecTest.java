package io.postrider.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.runtime.Role;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
    private static final Codec<Shape> CODEC = Codec.of(Shape.class);

    sealed interface Shape {}

    record Point(int x, long y, @Nullable String label, List<Long> weights, Role role) implements Shape {}

    record Origin() implements Shape {}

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
}
