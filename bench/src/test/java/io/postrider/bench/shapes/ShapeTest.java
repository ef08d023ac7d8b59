package io.postrider.bench.shapes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ShapeTest {
    @Test
    void variesEveryDimensionBetweenSeeds() {
        Map<String, Set<String>> valuesByDimension = LongStream.range(0, 50)
                .mapToObj(seed -> Shape.drawShape(seed, Map.of()).toString().split(", "))
                .flatMap(Arrays::stream)
                .collect(Collectors.groupingBy(pair -> pair.split("=", 2)[0], Collectors.toSet()));
        assertThat(valuesByDimension)
                .hasSize(Shape.class.getRecordComponents().length)
                .allSatisfy((_, values) -> assertThat(values).hasSizeGreaterThan(2));
    }

    @Test
    void keepsOtherDimensionsWhenOneIsOverridden() {
        assertThat(Shape.drawShape(7, Map.of("timerMs", "777")).toString())
                .isEqualTo(Shape.drawShape(7, Map.of()).toString().replaceFirst("timerMs=\\d+", "timerMs=777"));
    }

    @ParameterizedTest
    @EnumSource
    void drawsPayloadOfRequestedSize(Payload.Kind kind) {
        assertThat(Payload.drawPayload(kind, 1000, new SplittableRandom(1)).encoded())
                .hasSizeBetween(850, 1150);
    }

    @Test
    void findsCapacityOfNodesThatWarmUp() {
        Iterator<Integer> limits = IntStream.concat(IntStream.of(500, 500, 3000, 3000), IntStream.generate(() -> 9000))
                .iterator();
        int capacity = CapacitySearch.findCapacity(1000, rate -> {
            int limit = limits.next();
            return new CapacitySearch.Probe(rate <= limit, Math.min(rate, limit));
        });
        assertThat(capacity).isEqualTo(9000);
    }
}
