package io.postrider.script.jvm;

import java.io.Serializable;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.Set;

/** The result of {@code Set.of} in handler code; see {@link ImmutableMap}. */
final class ImmutableSet extends AbstractSet<Object> implements Serializable {
    private static final long serialVersionUID = 1;

    @SuppressWarnings("serial") // The view is serializable.
    private final Set<Object> content;

    ImmutableSet(Set<?> content) {
        this.content = Collections.unmodifiableSet(content);
    }

    @Override
    public Iterator<Object> iterator() {
        return content.iterator();
    }

    @Override
    public int size() {
        return content.size();
    }

    @Override
    public boolean contains(Object element) {
        return content.contains(element);
    }
}
