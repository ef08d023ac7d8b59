package io.postrider.protocol.runtime;

/** Holds the current step of a call that has several, so that cancelling the call cancels that step. */
public final class CancellableSlot implements Cancellable {
    private Cancellable step = Cancellable.NONE;

    public void setStep(Cancellable step) {
        this.step = step;
    }

    @Override
    public void cancel() {
        step.cancel();
    }
}
