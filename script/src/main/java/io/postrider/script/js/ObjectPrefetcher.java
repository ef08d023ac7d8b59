package io.postrider.script.js;

import com.oracle.truffle.api.object.DynamicObject;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/** Loads the memory of a briefcase into the processor's cache. It reads storage fields, because getters need the shape. */
final class ObjectPrefetcher {
    private static final VarHandle PRIMITIVE_ARRAY = findField(DynamicObject.class, "extVal", int[].class);
    private static final VarHandle OBJECT_ARRAY = findField(DynamicObject.class, "extRef", Object[].class);
    // Field o0 holds the prototype.
    private static final VarHandle FIRST_CHILD = findField(JSOrdinaryObject.DefaultLayout.class, "o1", Object.class);
    private static final VarHandle SECOND_CHILD = findField(JSOrdinaryObject.DefaultLayout.class, "o2", Object.class);

    private static final VarHandle LAST_FIELD = findField(JSOrdinaryObject.DefaultLayout.class, "p2", long.class);

    private ObjectPrefetcher() {}

    /** Returns an arbitrary number that depends on {@code value} and its first two children, up to {@code depth} references away. */
    static int touchObject(Object value, int depth) {
        return touchStorage(value, depth)
                + (depth > 0 && value instanceof JSOrdinaryObject.DefaultLayout object
                        ? touchStorage((Object) FIRST_CHILD.get(object), depth - 1)
                                + touchStorage((Object) SECOND_CHILD.get(object), depth - 1)
                        : 0);
    }

    private static int touchStorage(@Nullable Object value, int depth) {
        if (value instanceof JSOrdinaryObject.DefaultLayout object) {
            if (depth == 0) {
                return (int) (long) LAST_FIELD.get(object);
            }
            int[] primitives = (int[]) PRIMITIVE_ARRAY.get((DynamicObject) object);
            Object[] objects = (Object[]) OBJECT_ARRAY.get((DynamicObject) object);
            return (primitives == null ? 0 : primitives.length) + (objects == null ? 0 : objects.length);
        }
        return value instanceof JSArrayObject array && array.getArray() instanceof int[] ? 1 : 0;
    }

    private static VarHandle findField(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("GraalJS must be version 25.0 and on the class path", exception);
        }
    }
}
