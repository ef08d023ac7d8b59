package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.value.Values;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Frequent bodies take a specialized path after a few hundred messages. It must agree with the general decoder. */
class MessageDispatchTest {

    private static final int ROUND_COUNT = 8;

    @Property(tries = 20, seed = "1")
    void handlerSeesEveryBodyUnchanged(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int[] usualTypes = random.ints(random.nextInt(1, 9), 0, 7).toArray();
        boolean isArray = random.nextBoolean();
        try (TestGroup group = new TestGroup(
                "{ seed: '" + seed + "', onMessage(message, ctx) { "
                        + "ctx.send(`${message.sender} ${message.offset - message.sequence} ${message.acceptedAtMs}`, message.body); } }")) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                List<byte[]> bodies = IntStream.range(0, 300)
                        .mapToObj(index -> createBody(random, usualTypes, isArray))
                        .toList();
                checkEchoes(group, bodies);
                byte[] body = bodies.getFirst();
                byte[] malformed =
                        Arrays.copyOf(body, random.nextBoolean() ? body.length + 1 : random.nextInt(body.length));
                assertThat(((TaskResult.Failed) group.handleEncoded(List.of(malformed))).message())
                        .contains("malformed");
            }
        }
    }

    private static void checkEchoes(TestGroup group, List<byte[]> bodies) {
        for (int index = 0; index < bodies.size(); ) {
            TaskResult.Committed result =
                    (TaskResult.Committed) group.handleEncoded(bodies.subList(index, bodies.size()));
            assertThat(result.effects()).hasSize(result.completedCount());
            for (Effect effect : result.effects()) {
                assertThat(((Effect.Send) effect).mailbox()).isEqualTo("sonde-é 99 1800000000000");
                assertThat(((Effect.Send) effect).body()).isEqualTo(bodies.get(index++));
            }
        }
    }

    private static byte[] createBody(SplittableRandom random, int[] usualTypes, boolean isArray) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int index = 0; index < usualTypes.length; index++) {
            fields.put(
                    "field" + index + "type" + usualTypes[index],
                    createField(random, random.nextInt(200) == 0 ? random.nextInt(10) : usualTypes[index]));
        }
        return Values.encode(isArray ? fields.values() : fields);
    }

    private static Object createField(SplittableRandom random, int type) {
        return switch (type) {
            case 0 -> random.nextInt() >> random.nextInt(32);
            case 1 -> random.nextInt(-400, 400) / 2.0;
            case 2 -> Double.longBitsToDouble(random.nextLong());
            case 3 -> random.nextBoolean();
            case 4 -> null;
            case 5 -> "a".repeat(random.nextInt(40)) + "b\0é".charAt(random.nextInt(3));
            case 6, 7 -> {
                byte[] content = new byte[type == 6 ? random.nextInt(200) : random.nextInt(16_380, 16_390)];
                random.nextBytes(content);
                yield content;
            }
            case 8 -> "€";
            default -> List.of(1);
        };
    }
}
