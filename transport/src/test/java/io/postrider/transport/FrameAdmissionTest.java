package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        first.admission.startFrame(budget, 300, false);
        second.admission.startFrame(budget, 10, false);
        first.runSeconds(30, first.admission::recordProgress);
        second.runSeconds(30, () -> {});

        assertThat(first.isPaused || first.isClosed || second.isClosed).isFalse();
        assertThat(second.isPaused).isTrue();
        assertThat(second.reportCount).isEqualTo(31);
        first.admission.endFrame();
        assertThat(second.isPaused).isFalse();
    }

    @Test
    void frameIsDroppedAfterAShortPauseAndTheNextOneAtOnce() {
        first.admission.startFrame(budget, 300, true);
        second.admission.startFrame(budget, 10, true);
        second.runSeconds(1, () -> {});
        assertThat(second.isPaused).isTrue();

        second.runSeconds(1, () -> {});
        assertThat(second.admission.isDropping() && !second.isPaused).isTrue();
        second.admission.endFrame();
        second.admission.startFrame(budget, 10, true);
        assertThat(second.admission.isDropping() && !second.isPaused).isTrue();

        second.admission.endFrame();
        first.admission.endFrame();
        second.admission.startFrame(budget, 100, true);
        assertThat(second.admission.isDropping() || second.isPaused).isFalse();
    }

    @Test
    void frameIsDroppedIfItsInputContinuesDuringThePause() {
        first.admission.startFrame(budget, 100, true);
        second.admission.startFrame(budget, 10, true);
        second.admission.recordInput(200 << 10);
        assertThat(second.admission.isDropping()).isFalse();
        second.admission.recordInput(200 << 10);
        assertThat(second.admission.isDropping()).isTrue();
    }

    @Test
    void frameBesideSlowUploadsGetsAHigherLimit() {
        first.admission.startFrame(budget, 100, true);
        second.admission.startFrame(budget, 200, true);
        assertThat(second.isPaused).isTrue();
        second.runSeconds(1, () -> {});
        assertThat(second.isPaused || second.admission.isDropping()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "N131", withExceptions = AssertionError.class)
    void frameIsReceivedWhileSlowUploadsHoldTheHigherLimit() {
        first.admission.startFrame(budget, 300, true);
        second.admission.startFrame(budget, 10, true);
        first.runSeconds(2, first.admission::recordProgress);
        second.runSeconds(2, () -> {});
        assertThat(second.isPaused || second.admission.isDropping()).isFalse();
    }

    @Test
    void largeFrameReservesWholeHeapRegions() {
        FrameBudget regions = new FrameBudget(3 << 20);
        first.admission.startFrame(regions, 1_060_000, true);
        second.admission.startFrame(regions, 1_060_000, true);
        assertThat(second.isPaused).isTrue();
    }

    @Test
    void endOfOneSlowUploadKeepsTheHigherLimit() {
        startFrameBesideEndingFrame(20);
        assertThat(second.isPaused).isFalse();
    }

    @Test
    void fastUploadsGetNoHigherLimit() {
        startFrameBesideEndingFrame(60);
        assertThat(second.isPaused).isTrue();
    }

    private void startFrameBesideEndingFrame(int endingByteCount) {
        Client third = new Client();
        first.admission.startFrame(budget, 100 - endingByteCount, true);
        third.admission.startFrame(budget, endingByteCount, true);
        second.admission.startFrame(budget, 100, true);
        third.admission.endFrame();
        second.runSeconds(1, () -> {});
    }

    @Test
    void silentClientIsClosedOnlyWhenAnotherWaits() {
        first.admission.startFrame(budget, 60, false);
        first.runSeconds(30, () -> {});
        assertThat(first.isClosed).isFalse();

        second.admission.startFrame(budget, 60, false);
        first.runSeconds(1, () -> {});

        assertThat(first.isClosed).isTrue();
        assertThat(second.isPaused).isFalse();
    }

    @Test
    void endedWaitLeavesTheBudgetUnchanged() {
        first.admission.startFrame(budget, 60, false);
        second.admission.startFrame(budget, 60, false);
        second.admission.endFrame();

        second.admission.startFrame(budget, 41, false);
        assertThat(second.isPaused).isTrue();
        second.admission.endFrame();
        second.admission.startFrame(budget, 40, false);
        assertThat(second.isPaused).isFalse();
    }
}
