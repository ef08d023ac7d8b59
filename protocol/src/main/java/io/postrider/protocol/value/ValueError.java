package io.postrider.protocol.value;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A JavaScript error: its {@code name}, and its own properties, such as {@code message}, {@code stack} and {@code cause}. */
public record ValueError(Map<String, ? extends @Nullable Object> properties) {
    static final Set<String> BUILT_IN_NAMES = Set.of(
            "Error",
            "AggregateError",
            "EvalError",
            "RangeError",
            "ReferenceError",
            "SyntaxError",
            "TypeError",
            "URIError");

    /** JavaScript's constructors create these properties as non-enumerable. */
    static final Set<String> HIDDEN_KEYS = Set.of("message", "stack", "cause", "errors");
}
