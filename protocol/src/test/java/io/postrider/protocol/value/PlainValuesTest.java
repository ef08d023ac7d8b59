package io.postrider.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlainValuesTest {
    private static final int MAX_DEPTH = 3;

    @Test
    void recognizesAPlainValueExactlyWithinItsDepthLimit() {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 20_000; index++) {
            byte[] value = createValue(random);
            int maxDepth = random.nextInt(MAX_DEPTH + 1);
            assertThat(PlainValues.isPlainValue(value, 0, value.length, maxDepth))
                    .as(() -> HexFormat.of().formatHex(value))
                    .isEqualTo(isValid(Slice.of(value), maxDepth));
        }
    }

    @Test
    void acceptsNothingThatTheValidatorRefuses() {
        SplittableRandom random = new SplittableRandom(2);
        int acceptedCount = 0;
        for (int index = 0; index < 300_000; index++) {
            byte[] value = createValue(random);
            byte[] array = Arrays.copyOf(value, value.length + random.nextInt(3));
            for (int count = random.nextInt(3); count > 0; count--) {
                array[random.nextInt(array.length)] = (byte) random.nextInt(random.nextBoolean() ? 27 : 256);
            }
            int offset = random.nextInt(8) == 0 ? random.nextInt(array.length) : 0;
            int length = Math.max(0, array.length - offset - random.nextInt(3));
            if (PlainValues.isPlainValue(array, offset, length, MAX_DEPTH)) {
                acceptedCount++;
                assertThat(isValid(new Slice(array, offset, length), MAX_DEPTH))
                        .as(() -> HexFormat.of().formatHex(array, offset, offset + length))
                        .isTrue();
            }
        }
        assertThat(acceptedCount).isBetween(30_000, 200_000);
    }

    private static boolean isValid(Slice value, int maxDepth) {
        try {
            Values.validate(value, maxDepth);
            return true;
        } catch (MalformedDataException _) {
            return false;
        }
    }

    private static byte[] createValue(SplittableRandom random) {
        ValueWriter writer = new ValueWriter();
        writeValue(writer, random, MAX_DEPTH);
        return writer.toByteArray();
    }

    private static void writeValue(ValueWriter writer, SplittableRandom random, int remainingDepth) {
        int count = random.nextInt(4);
        int kind = random.nextInt(remainingDepth == 0 ? 6 : 12);
        switch (kind) {
            case 0 -> writer.writeNull();
            case 1 -> writer.writeBoolean(random.nextBoolean());
            case 2 -> writer.writeInt(random.nextInt(256));
            case 3 -> writer.writeDouble(random.nextDouble());
            case 4 -> writer.writeString("é".repeat(count));
            case 5 -> writer.writeBytes(new byte[count]);
            case 6, 7 -> writer.beginArray(count);
            default ->
                writer.beginObject(ObjectShape.of(
                        IntStream.range(0, count).mapToObj("k"::repeat).toArray(String[]::new)));
        }
        for (int index = 0; kind >= 6 && index < count; index++) {
            writeValue(writer, random, remainingDepth - 1);
        }
    }
}
