package io.postrider.bench.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    @Test
    void endsWithinTenPercentBelowCapacityFromEitherSide() {
        for (int initialRate : List.of(200_000, 3_000_000)) {
            assertThat(RateSearch.findMaxRate(initialRate, 12, (rate, _) -> rate <= 1_000_000)
                            .orElseThrow())
                    .isBetween(890_000, 1_000_000);
        }
    }

    @Test
    void ignoresRateThatOnlyShortProbesSustain() {
        assertThat(RateSearch.findMaxRate(1000, 12, (rate, seconds) -> rate <= 2000 && seconds < 12))
                .isEmpty();
    }
}
