package io.postrider.core.shard.timer.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiveTimersTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 7, 30})
    void randomChangesMatchAMap(int nameCount) {
        Random random = new Random(nameCount);
        LiveTimers timers = new LiveTimers(List.of());
        Map<String, Long> expected = new TreeMap<>();
        Map<String, Long> committed = new TreeMap<>();
        for (int step = 0; step < 3000; step++) {
            String name = "timer-" + random.nextInt(nameCount);
            long timeMs = random.nextInt(40);
            switch (random.nextInt(8)) {
                case 0 -> {
                    timers.takeChanges(0)
                            .forEach(change ->
                                    committed.compute(change.name(), (_, _) -> change.isSet() ? change.dueMs() : null));
                    assertThat(committed).isEqualTo(expected);
                }
                case 1 -> {
                    timers.rollBack();
                    expected = new TreeMap<>(committed);
                }
                case 2 -> {
                    int senderHash = random.nextInt(3);
                    timers.postponeTimers(senderHash, 3);
                    expected.replaceAll((key, dueMs) ->
                            senderHash == SenderHash.NONE || senderHash == getSenderHash(key) ? dueMs + 3 : dueMs);
                }
                case 3 -> {
                    timers.cancelTimer(name);
                    expected.remove(name);
                }
                default -> {
                    timers.setTimer(new Effect.SetTimer(name, timeMs, false), timeMs, getSenderHash(name), true);
                    expected.put(name, timeMs);
                }
            }
            List<String> dueNames = expected.entrySet().stream()
                    .filter(entry -> entry.getValue() < timeMs)
                    .sorted(Map.Entry.comparingByValue())
                    .limit(5)
                    .map(Map.Entry::getKey)
                    .toList();
            if (!dueNames.isEmpty()) {
                Expirations.Trigger tick = new Expirations.Trigger(timeMs, Expirations.Kind.TICK, 0, 0);
                assertThat(timers.beginExpirations(tick, Long.MAX_VALUE, timeMs, 5)
                                .listNames())
                        .isEqualTo(dueNames);
            }
            assertThat(timers.findDueMs(Long.MIN_VALUE) < timeMs).isEqualTo(!dueNames.isEmpty());
            assertThat(timers.getCount()).isEqualTo(expected.size());
            assertThat(timers.findDueMs(timeMs))
                    .isEqualTo(expected.values().stream()
                            .filter(dueMs -> dueMs >= timeMs)
                            .reduce(Long.MAX_VALUE, Math::min));
        }
    }

    private static int getSenderHash(String name) {
        return 1 + (name.hashCode() & 1);
    }
}
