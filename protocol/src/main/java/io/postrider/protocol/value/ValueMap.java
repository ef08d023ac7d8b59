package io.postrider.protocol.value;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A JavaScript {@code Map}. A {@link Map} by itself stands for a plain object. */
public record ValueMap(Map<? extends @Nullable Object, ? extends @Nullable Object> entries) {}
