package io.postrider.routing.sending;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class MessageBufferTest {
    private final SplittableRandom random = new SplittableRandom(1);

    private record Model(MessageBuffer buffer, ArrayDeque<byte[]> messages) {}

    /** The buffers together exhaust the largest blocks, and clearing all of them drops the pool's large arrays. */
    @Test
    void keepsContentWhenBlocksAreReusedExhaustedAndDropped() {
        BlockPool pool = new BlockPool();
        List<Model> models = Stream.generate(() -> new Model(new MessageBuffer(pool), new ArrayDeque<>()))
                .limit(1500)
                .toList();
        for (int round = 1; round <= 12; round++) {
            models.forEach(this::changeBuffer);
            for (Model model : models) {
                assertContent(model);
                if (round % 6 == 0) {
                    model.buffer().clear();
                    model.messages().clear();
                }
            }
        }
        assertThat(pool.getArray(BlockPool.MAX_BLOCK_BYTES)).isEmpty();
    }

    private void changeBuffer(Model model) {
        int removedCount = random.nextInt(model.messages().size() + 1);
        if (removedCount > 0) {
            model.buffer().removeFirst(removedCount, model.buffer().measureFirst(removedCount));
        }
        for (int index = 0; index < removedCount; index++) {
            model.messages().removeFirst();
        }
        for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
            byte[] body = new byte[random.nextInt(random.nextBoolean() ? 200 : 12_000)];
            random.nextBytes(body);
            model.buffer().addMessage(body, 0, body.length);
            model.messages().add(body);
        }
    }

    private static void assertContent(Model model) {
        ByteWriter expected = new ByteWriter();
        for (byte[] body : model.messages()) {
            expected.writeInt(body.length);
            expected.writeRaw(body, 0, body.length);
        }
        ByteWriter actual = new ByteWriter();
        model.buffer().markAllUnsent();
        while (model.buffer().getSentCount() < model.buffer().getMessageCount()) {
            model.buffer().writeUnsent(actual, 1000, Long.MAX_VALUE);
        }
        assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
    }
}
