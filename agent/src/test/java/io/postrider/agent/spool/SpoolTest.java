package io.postrider.agent.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.codec.Slice;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolTest {
    @TempDir
    Path directory;

    private record Counter(int value) {}

    /** The first queue is never consumed, so its items pin every segment unless they are relocated. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void syncedStateSurvivesCrashesInBoundedSpace(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Long, ArrayDeque<byte[]>> expected = new HashMap<>();
        TestSpool subject = new TestSpool(directory);
        long[] queueIds = new long[4];
        for (int index = 0; index < queueIds.length; index++) {
            queueIds[index] = subject.spool.createQueue().getId();
            expected.put(queueIds[index], new ArrayDeque<>());
        }
        for (int round = 0; round < 400; round++) {
            for (int count = 0; count < 40; count++) {
                int index = random.nextInt(queueIds.length);
                byte[] item = new byte[random.nextInt(index == 0 ? 50 : 4000)];
                random.nextBytes(item);
                SpoolQueue queue = subject.spool.getQueue(queueIds[index]);
                queue.appendItem(Slice.of(item));
                ArrayDeque<byte[]> items = expected.get(queue.getId());
                items.add(item);
                if (index > 0 && random.nextInt(10) == 0) {
                    for (int removedCount = random.nextInt(items.size() + 1); removedCount > 0; removedCount--) {
                        assertThat(queue.readItem(queue.getHeadIndex()).copyBytes())
                                .isEqualTo(items.removeFirst());
                        queue.removeItems(queue.getHeadIndex() + 1);
                    }
                } else if (index > 0 && random.nextInt(200) == 0) {
                    queue.deleteQueue();
                    expected.remove(queue.getId());
                    queueIds[index] = subject.spool.createQueue().getId();
                    expected.put(queueIds[index], new ArrayDeque<>());
                }
            }
            subject.spool.openTable(SpoolTable.Id.CLOCK, Counter.class).put("round", new Counter(round));
            subject.spool.reclaimSpace();
            subject.syncChanges();
            if (random.nextInt(15) == 0) {
                subject.spool.getQueue(queueIds[0]).deleteQueue();
                subject.spool.reclaimSpace();
                subject.close();
                byte[] tornFrame = new byte[random.nextInt(100)];
                random.nextBytes(tornFrame);
                Files.write(listSegments().getLast(), tornFrame, StandardOpenOption.APPEND);
                subject = new TestSpool(directory);
                assertThat(subject.spool
                                .openTable(SpoolTable.Id.CLOCK, Counter.class)
                                .get("round"))
                        .isEqualTo(new Counter(round));
                for (var entry : expected.entrySet()) {
                    assertThat(Arrays.deepEquals(
                                    readItems(subject.spool.getQueue(entry.getKey())),
                                    entry.getValue().toArray()))
                            .isTrue();
                }
            }
        }
        subject.close();
        // 24 MB were written.
        assertThat(listSegments().stream()
                        .mapToLong(path -> path.toFile().length())
                        .sum())
                .isLessThan(3 << 20);
    }

    @Test
    void damageThatNoCrashExplainsIsReported() throws Exception {
        try (TestSpool subject = new TestSpool(directory)) {
            SpoolQueue queue = subject.spool.createQueue();
            for (int count = 0; count < 40; count++) {
                queue.appendItem(Slice.of(new byte[10_000]));
                subject.syncChanges();
            }
        }
        Path last = listSegments().getLast();
        byte[] bytes = Files.readAllBytes(last);
        bytes[20_000] ^= 1;
        Files.write(last, bytes);
        assertThatThrownBy(() -> new TestSpool(directory)).hasMessageContaining(last + " is corrupt");

        bytes[20_000] ^= 1;
        Files.write(last, bytes);
        Files.delete(listSegments().getFirst());
        assertThatThrownBy(() -> new TestSpool(directory)).hasMessageContaining("lacks 27 messages");
    }

    /** The damaged record is read first, or found by a compaction. Its frame has further items. */
    @ParameterizedTest
    @CsvSource({"1, true", "29, true", "1, false"})
    void damageOfARunningSpoolLosesOnlyItsRecord(int damagedIndex, boolean isRead) throws Exception {
        List<byte[]> expected = new ArrayList<>();
        long queueId;
        try (TestSpool subject = new TestSpool(directory)) {
            SpoolQueue queue = subject.spool.createQueue();
            SpoolQueue consumed = subject.spool.createQueue();
            queueId = queue.getId();
            for (int index = 0; index < 50; index++) {
                expected.add(("item " + index + ".").getBytes(StandardCharsets.UTF_8));
                queue.appendItem(Slice.of(expected.getLast()));
                consumed.appendItem(Slice.of(new byte[isRead ? 1 : 50_000]));
                if (index % 2 == 1) {
                    subject.syncChanges();
                }
            }
            consumed.deleteQueue();
            Path first = listSegments().getFirst();
            String content = Files.readString(first, StandardCharsets.ISO_8859_1);
            Files.writeString(
                    first,
                    content.replace("item " + damagedIndex + ".", "item " + damagedIndex + "/"),
                    StandardCharsets.ISO_8859_1);
            expected.set(damagedIndex, new byte[0]);
            if (isRead) {
                assertThat(queue.readItem(damagedIndex).length()).isZero();
            }
            for (int count = 0; count < 10; count++) {
                subject.syncChanges();
                subject.spool.reclaimSpace();
            }
            subject.syncChanges();
            assertThat(subject.output.toString()).containsOnlyOnce(first + " is corrupt");
        }
        try (TestSpool subject = new TestSpool(directory)) {
            assertThat(readItems(subject.spool.getQueue(queueId))).containsExactly(expected.toArray());
        }
    }

    @Test
    void longQueueLeavesSpaceForShortOnes() throws Exception {
        try (TestSpool subject = new TestSpool(directory)) {
            SpoolQueue stalled = subject.spool.createQueue();
            while (subject.spool.checkSpace(stalled, 10_000) == null) {
                stalled.appendItem(Slice.of(new byte[10_000]));
            }
            assertThat(subject.spool.checkSpace(subject.spool.createQueue(), 10_000))
                    .isNull();
        }
    }

    private static Object[] readItems(SpoolQueue queue) {
        return LongStream.range(queue.getHeadIndex(), queue.getTailIndex())
                .mapToObj(index -> queue.readItem(index).copyBytes())
                .toArray();
    }

    private List<Path> listSegments() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> path.toString().endsWith(Segment.SUFFIX))
                    .sorted()
                    .toList();
        }
    }
}
