package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FrameAdmissionTest {
    private final FrameBudget budget = new FrameBudget(100);
    private final Client first = new Client();
    private final Client second = new Client();

    private static final class Client extends ManualEventLoop implements FrameAdmission.Input {
        final FrameAdmission admission = new FrameAdmission(this, this);
        boolean isPaused;
        boolean isClosed;
        int reportCount;

        @Override
        public void updatePause() {
            isPaused = admission.isWaiting();
        }

        @Override
        public void reportProgress() {
            reportCount++;
        }

        @Override
        public void close() {
            isClosed = true;
            admission.endFrame();
        }
    }

    @Test
    void frameWaitsForASlowUploadAndReportsProgress() {
        first.admission.startFrame(budget, 150);
        second.admission.startFrame(budget, 10);
        first.runSeconds(30, first.admission::recordProgress);
        second.runSeconds(30, () -> {});

        assertThat(first.isPaused || first.isClosed || second.isClosed).isFalse();
        assertThat(second.isPaused).isTrue();
        assertThat(second.reportCount).isEqualTo(31);
        first.admission.endFrame();
        assertThat(second.isPaused).isFalse();
    }

    @Test
    void silentClientIsClosedOnlyWhenAnotherWaits() {
        first.admission.startFrame(budget, 60);
        first.runSeconds(30, () -> {});
        assertThat(first.isClosed).isFalse();

        second.admission.startFrame(budget, 60);
        first.runSeconds(1, () -> {});

        assertThat(first.isClosed).isTrue();
        assertThat(second.isPaused).isFalse();
    }

    @Test
    void endedWaitLeavesTheBudgetUnchanged() {
        first.admission.startFrame(budget, 60);
        second.admission.startFrame(budget, 60);
        second.admission.endFrame();

        second.admission.startFrame(budget, 41);
        assertThat(second.isPaused).isTrue();
        second.admission.endFrame();
        second.admission.startFrame(budget, 40);
        assertThat(second.isPaused).isFalse();
    }
}
