package io.postrider.replication.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class EntryCompressorTest {
    private final EntryCompressor compressor = new EntryCompressor(64);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void restoresEntriesOfAnySizeAndOffset() {
        for (int length = 500; length < 2 << 20; length = length * 3 / 2) {
            byte[] array = new byte[length + 20];
            for (int index = 0; index < array.length; index += 20) {
                array[index] = (byte) random.nextInt();
            }
            Slice payload = Objects.requireNonNull(compressor.compressEntry(new Slice(array, 7, length), false));
            byte[] frame = new byte[payload.length() + 9];
            System.arraycopy(payload.array(), 0, frame, 5, payload.length());

            assertThat(EntryCompressor.decompressEntry(new Slice(frame, 5, payload.length()))
                            .copyBytes())
                    .isEqualTo(Arrays.copyOfRange(array, 7, 7 + length));
        }
    }

    @Test
    void acceptsASmallSavingOnlyOnASaturatedDisk() {
        byte[] entry = new byte[8000];
        random.nextBytes(entry);
        assertThat(compressor.compressEntry(Slice.of(entry), true)).isNull();

        Arrays.fill(entry, 0, 1000, (byte) 0);
        assertThat(compressor.compressEntry(Slice.of(entry), false)).isNull();
        assertThat(compressor.compressEntry(Slice.of(entry), true)).isNotNull();
    }

    @Test
    void limitsTheRatio() {
        assertThat(compressZeros().length()).isEqualTo(8000 / EntryCompressor.MAX_RATIO);
    }

    @Test
    void resumesAfterIncompressibleEntries() {
        byte[] noise = new byte[8000];
        random.nextBytes(noise);
        for (int index = 0; index < 10; index++) {
            assertThat(compressor.compressEntry(Slice.of(noise), false)).isNull();
        }
        int skippedCount = 0;
        while (skippedCount < 1000 && compressor.compressEntry(Slice.of(new byte[8000]), false) == null) {
            skippedCount++;
        }

        assertThat(skippedCount).isBetween(1, 64);
    }

    @Test
    void rejectsWrongLengths() {
        for (int position : new int[] {0, Integer.BYTES}) {
            for (int length : new int[] {-1, 3, 7999, Integer.MAX_VALUE}) {
                Slice payload = compressZeros();
                LittleEndian.putInt(payload.array(), position, length);

                assertThatThrownBy(() -> EntryCompressor.decompressEntry(payload))
                        .isInstanceOf(MalformedDataException.class);
            }
        }
    }

    private Slice compressZeros() {
        return Objects.requireNonNull(compressor.compressEntry(Slice.of(new byte[8000]), false));
    }
}
