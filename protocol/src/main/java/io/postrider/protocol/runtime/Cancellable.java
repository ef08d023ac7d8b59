package io.postrider.protocol.runtime;

/** A scheduled task or pending call. Cancel it on its own event loop; its callback then never runs. */
public interface Cancellable {
    Cancellable NONE = () -> {};

    void cancel();
}
