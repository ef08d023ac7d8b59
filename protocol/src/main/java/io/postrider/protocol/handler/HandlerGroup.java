package io.postrider.protocol.handler;

import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueWriter;
import org.jspecify.annotations.Nullable;

/**
 * A handler group written in Java. The class needs a public constructor without parameters. All mutable state belongs
 * in the briefcase: a run may be repeated, on any node, until it is committed.
 *
 * @param <B> the type of the live briefcase
 */
public interface HandlerGroup<B> {
    /** Runs once, at attach. {@code params} has the Java types that {@link Values} lists. */
    B createBriefcase(@Nullable Object params);

    /** Writes {@code briefcase} as exactly one value. The default accepts the types that {@link Values} lists. */
    default void writeBriefcase(B briefcase, ValueWriter writer) {
        writer.writeValue(briefcase);
    }

    /** Reads what {@link #writeBriefcase} wrote. */
    @SuppressWarnings({"unchecked", "NullAway"}) // The value is whatever writeBriefcase was given.
    default B readBriefcase(ValueReader reader) {
        return (B) reader.readValue();
    }

    /** Reads the briefcase of the code that this class replaces. */
    default B migrateBriefcase(ValueReader reader) {
        return readBriefcase(reader);
    }

    default void onAttach(HandlerContext<B> context) {}

    default void onMessage(HandlerMessage message, HandlerContext<B> context) {}

    default void onTimer(String name, HandlerContext<B> context) {}

    default void onArrival(HandlerContext<B> context) {}

    default void onFailover(HandlerContext<B> context) {}

    default void onDetach(HandlerContext<B> context) {}
}
