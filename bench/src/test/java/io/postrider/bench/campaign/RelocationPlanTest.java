package io.postrider.bench.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.mailbox.Layout;
import io.postrider.protocol.model.Target;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelocationPlanTest {
    private static final int MAILBOX_COUNT = 2000;
    private static final int SITE_COUNT = 12;

    @ParameterizedTest
    @ValueSource(ints = {1, 600})
    void keepsOneTenthRemoteAtRequestedMoveRate(int minutes) {
        Layout layout = Layout.of("", MAILBOX_COUNT, SITE_COUNT, 1, Collections.nCopies(SITE_COUNT, Target.ANY));
        LabSettings lab = new LabSettings(true, 8000, true, 60 * minutes, 1, 0.3, 100, 0, false);
        RelocationPlan plan = new RelocationPlan(
                new CampaignPlan(layout, minutes, 2, 0, 300, CampaignPlan.Attachment.NONE, 0.025, lab));
        List<RelocationPlan.Move> moves = plan.listMoves(SiteRange.ofCount(SITE_COUNT));

        int[] sites =
                IntStream.range(0, MAILBOX_COUNT).map(plan::getInitialSite).toArray();
        for (RelocationPlan.Move move : moves) {
            int destination = (move.siteIndex() + move.distance()) % SITE_COUNT;
            assertThat(destination).isNotEqualTo(sites[move.mailboxIndex()]);
            sites[move.mailboxIndex()] = destination;
        }
        assertThat(moves).hasSize(300 * minutes);
        assertThat(moves).filteredOn(move -> move.mailboxIndex() == 0).hasSize(30 * minutes);
        assertThat(IntStream.range(0, MAILBOX_COUNT)
                        .filter(index -> sites[index] != plan.getLastDeviceSite(index))
                        .count())
                .isBetween(199L, 201L);
    }
}
