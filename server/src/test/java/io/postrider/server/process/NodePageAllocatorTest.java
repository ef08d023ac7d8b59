package io.postrider.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.EventTimes;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.protocol.model.EventRecord;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodePageAllocatorTest {
    @TempDir
    Path directory;

    @Test
    void keepsContentAndBudgetUnderRandomUse() {
        NodePageAllocator allocator = new NodePageAllocator(directory, 4 << 20);
        SplittableRandom random = new SplittableRandom(1);
        ByteBuffer[] pages = new ByteBuffer[60];
        for (int step = 0; step < 2000; step++) {
            int index = random.nextInt(pages.length);
            if (pages[index] != null) {
                assertThat(pages[index].get(0)).isEqualTo((byte) index);
                assertThat(pages[index].getInt(pages[index].capacity() - 4)).isEqualTo(index);
                allocator.releasePage(pages[index]);
            }
            int byteCount = random.nextInt(1, 1_200_000);
            ByteBuffer page = allocator.allocatePage(byteCount);
            assertThat(page.remaining()).isGreaterThanOrEqualTo(byteCount);
            pages[index] = page.putInt(index).putInt(page.capacity() - 4, index);
            assertThat(allocator.getUsedMemoryBytes()).isLessThanOrEqualTo(4 << 20);
        }
        assertThat(allocator.getUsedFileBytes()).isGreaterThan(16 << 20);
        Arrays.stream(pages).forEach(allocator::releasePage);
        assertThat(allocator.getUsedFileBytes() + allocator.getUsedMemoryBytes())
                .isZero();
    }

    @Test
    void returnsTheSpaceOfReleasedFiles() throws IOException {
        Path mappings = Path.of("/proc/self/maps");
        assumeTrue(Files.exists(mappings));
        NodePageAllocator allocator = new NodePageAllocator(directory, 0);
        List<ByteBuffer> pages = new ArrayList<>();
        while (allocator.getUsedFileBytes() < 96 << 20) {
            pages.add(allocator.allocatePage(1));
        }
        assertThat(Files.readAllLines(mappings))
                .filteredOn(line -> line.contains(directory.toString()))
                .hasSize(3);
        pages.forEach(allocator::releasePage);
        assertThat(Files.readAllLines(mappings))
                .filteredOn(line -> line.contains(directory.toString()))
                .hasSize(1);
    }

    @Test
    void damagedRecordInAFileIsNotReturned() {
        NodePageAllocator allocator = new NodePageAllocator(directory, 0);
        // The store gets the same page again.
        ByteBuffer page = allocator.allocatePage(1);
        allocator.releasePage(page);
        Inbox inbox = new Mailbox(1, "rig", new MessageStore(allocator)).inbox;
        for (int length : List.of(100, NodePageAllocator.PAGE_BYTES - EventRecord.HEADER_BYTES)) {
            inbox.addMessage(EventTimes.createUnstamped(0), 1, new byte[0], new byte[length], 0, length);
            assertThat(inbox.readRecord(inbox.getNextOffset() - 1)).hasSize(EventRecord.HEADER_BYTES + length);
        }

        page.put(EventRecord.HEADER_BYTES, (byte) 1);

        assertThatThrownBy(() -> inbox.readEvent(inbox.getFirstOffset())).hasMessageContaining("checksum");
        assertThatThrownBy(() -> inbox.readRecord(inbox.getFirstOffset())).hasMessageContaining("checksum");
    }

    @Test
    void usesTwiceTheBudgetBeforeTheLastFreeBytesOfTheDisk() {
        int pageBytes = NodePageAllocator.PAGE_BYTES;
        NodePageAllocator allocator = new NodePageAllocator(directory, 4L * pageBytes, Long.MAX_VALUE);

        while (allocator.getUsedFileBytes() == 0) {
            allocator.allocatePage(1);
        }

        assertThat(allocator.getUsedMemoryBytes()).isEqualTo(9L * pageBytes);
    }

    @Test
    void usesMemoryAndThenWaitsWhenTheDiskFails() throws Exception {
        NodePageAllocator allocator = new NodePageAllocator(directory.resolve("missing"), 0);
        assertThat(allocator.allocatePage(1).capacity()).isEqualTo(allocator.getUsedMemoryBytes());

        Thread blocked = Thread.ofPlatform().daemon().start(() -> allocator.allocatePage(1));
        while (blocked.isAlive() && blocked.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        Files.createDirectory(directory.resolve("missing"));
        blocked.join();
        assertThat(allocator.getUsedFileBytes()).isEqualTo(NodePageAllocator.PAGE_BYTES);
    }

    @Test
    void freesPagesAboveTheBudgetWithoutACollection() {
        BufferPoolMXBean direct = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .findFirst()
                .orElseThrow();
        NodePageAllocator allocator = new NodePageAllocator(directory, 32 << 20);
        long initialBytes = direct.getMemoryUsed();
        List<ByteBuffer> reachablePages = new ArrayList<>();

        for (int index = 0; index < 12; index++) {
            reachablePages.add(allocator.allocatePage((index % 2 + 1) << 24));
            allocator.releasePage(reachablePages.getLast());
        }

        assertThat(direct.getMemoryUsed() - initialBytes).isLessThan(128 << 20);
    }

    @Test
    void recordsReturnFromAFileOnceMemoryIsFree() {
        NodePageAllocator allocator = new NodePageAllocator(directory, 4 << 20);
        ByteBuffer backlog = allocator.allocatePage(4 << 20);
        MessageStore store = new MessageStore(allocator);
        Inbox inbox = new Mailbox(1, "rig", store).inbox;
        inbox.addMessage(EventTimes.createUnstamped(0), 1, new byte[0], new byte[] {7}, 0, 1);
        assertThat(store.markSparsePages()).isFalse();
        assertThat(allocator.getUsedFileBytes()).isPositive();

        allocator.releasePage(backlog);
        for (int sweepCount = 0; sweepCount < 2; sweepCount++) {
            assertThat(store.markSparsePages()).isTrue();
            inbox.compact();
        }

        assertThat(allocator.getUsedFileBytes()).isZero();
        assertThat(inbox.readRecord(inbox.getFirstOffset())).endsWith(7);
    }
}
