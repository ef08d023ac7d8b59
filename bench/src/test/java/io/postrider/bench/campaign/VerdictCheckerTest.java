package io.postrider.bench.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.bench.mailbox.Layout;
import io.postrider.protocol.model.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VerdictCheckerTest {
    private static final CampaignPlan PLAN = new CampaignPlan(
            Layout.of("", 1000, 1, 1, List.of(Target.ANY)),
            1,
            2,
            0,
            0,
            CampaignPlan.Attachment.NONE,
            1,
            new LabSettings(true, 8000, false, 100, 1, 0.1, 1, 0, false));
    private static final int SILENT_INDEX =
            IntStream.range(0, 1000).filter(PLAN::isSilent).findFirst().orElseThrow();
    private static final Map<String, Object> ALARM = Map.of("verdict", "fail", "silenceCount", 1);

    @Test
    void acceptsRigWhoseTimerExpiredEveryPeriod() {
        assertThat(checkRig(0, false, 0, Map.of())).isEmpty();
    }

    @Test
    void detectsLostSlowAndDuplicatedRepeatingTimer() {
        assertThat(checkRig(0, false, 0, Map.of("tickCount", 9, "lastTickMs", 72_000)))
                .get()
                .asString()
                .contains("lastTickMs >= 82000");
        assertThat(checkRig(0, false, 0, Map.of("tickCount", 4)))
                .get()
                .asString()
                .contains("5..12");
        assertThat(checkRig(0, false, 0, Map.of("tickCount", 13)))
                .get()
                .asString()
                .contains("5..12");
    }

    @Test
    void lateLastExpirationHidesNoSurplusOne() {
        assertThat(checkRig(0, false, 0, Map.of("tickCount", 13, "lastTickMs", 104_000, "durationMs", 105_000)))
                .get()
                .asString()
                .contains("5..12");
    }

    @Test
    void detectsOneLateExpirationAmongPunctualOnes() {
        assertThat(checkRig(0, false, 0, Map.of("tickCount", 7, "maxTickGapMs", 48_000)))
                .get()
                .asString()
                .contains("maxTickGapMs <= 18000");
    }

    @Test
    void detectsFalseAlarmUnlessGeneratorDelayedDevice() {
        assertThat(checkRig(0, false, 1, ALARM)).get().asString().contains("silenceCount=0");
        assertThat(checkRig(0, true, 1, ALARM)).isEmpty();
    }

    @Test
    void expectsExactlyOneAlarmOfSilentRig() {
        Map<String, Object> fields =
                new HashMap<>(Map.of("done", false, "tickCount", 0, "lastTickMs", 0, "durationMs", 8000));
        assertThat(checkRig(SILENT_INDEX, true, 0, fields)).get().asString().contains("silenceCount=1");
        fields.putAll(ALARM);
        assertThat(checkRig(SILENT_INDEX, false, 1, fields)).isEmpty();
        assertThat(checkRig(SILENT_INDEX, false, 0, fields)).get().asString().contains("received 0");
        assertThat(checkRig(SILENT_INDEX, false, 2, fields)).get().asString().contains("received 2");
    }

    /** Without changes, the briefcase is right for rig 0 after 100 s. */
    private static Optional<String> checkRig(int index, boolean late, int receivedAlarmCount, Map<String, ?> changes) {
        Map<String, Object> briefcase =
                new HashMap<>(Map.of("verdict", "pass", "messageCount", 5, "alarmCount", 0, "violationCount", 0));
        briefcase.putAll(
                Map.of("done", true, "silenceCount", 0, "startedAtMs", 1, "acceptedAtMs", 1, "lastDueMs", 96_000));
        briefcase.putAll(Map.of("tickCount", 12, "lastTickMs", 96_000, "maxTickGapMs", 8000, "durationMs", 100_000));
        briefcase.putAll(changes);
        return new VerdictChecker(PLAN, 0)
                .findMismatch(List.of(new DeviceTally(index, 0, 5, 0, 0, 0, late, receivedAlarmCount)), briefcase);
    }
}
