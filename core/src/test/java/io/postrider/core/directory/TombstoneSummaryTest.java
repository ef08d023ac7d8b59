package io.postrider.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Glob;
import io.postrider.protocol.rpc.DirectoryRequest.Tombstone;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TombstoneSummaryTest {
    @Test
    void summaryIsBoundedAndCoversEveryDestination() {
        Random random = new Random(1);
        TombstoneSummary summary = new TombstoneSummary();
        List<Tombstone> tombstones = IntStream.range(0, 5000)
                .mapToObj(index -> new Tombstone(
                        "team-" + index % 3 + "/job/" + random.nextInt(1 << 20),
                        List.of("verdicts-" + index % 3, "step/" + Long.toHexString(random.nextLong()))))
                .toList();
        tombstones.forEach(summary::addTombstone);
        TombstoneSummary restored = new TombstoneSummary();
        summary.listEntries().forEach(restored::addTombstone);

        assertThat(restored.listEntries())
                .isEqualTo(summary.listEntries())
                .hasSizeLessThanOrEqualTo(64)
                .allMatch(entry -> entry.destinations().size() <= 64);
        for (Tombstone tombstone : tombstones) {
            List<String> patterns = summary.listDestinations(List.of(tombstone.name()));
            assertThat(tombstone.destinations())
                    .allMatch(name -> patterns.stream().anyMatch(pattern -> new Glob(pattern).matchesName(name)));
        }
        assertThat(summary.listDestinations(List.of("team-1/*/7*")))
                .contains("verdicts-1")
                .doesNotContain("verdicts-2");
        assertThat(summary.listDestinations(List.of("rig/1", "rig/*"))).isEmpty();
    }
}
