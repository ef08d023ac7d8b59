package io.postrider.script.jvm;

import java.io.Serializable;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The result of {@code Map.of} in handler code. Unlike a view, its class proves that nothing can change it. */
final class ImmutableMap extends AbstractMap<Object, Object> implements Serializable {
    private static final long serialVersionUID = 1;

    @SuppressWarnings("serial") // The view is serializable.
    private final Map<Object, Object> content;

    ImmutableMap(Map<?, ?> content) {
        this.content = Collections.unmodifiableMap(content);
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
        return content.entrySet();
    }

    @Override
    public @Nullable Object get(Object key) {
        return content.get(key);
    }

    @Override
    public boolean containsKey(Object key) {
        return content.containsKey(key);
    }
}
