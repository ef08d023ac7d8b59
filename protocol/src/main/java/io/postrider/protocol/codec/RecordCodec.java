package io.postrider.protocol.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as its components in order.
 *
 * <p>Each direction is one composed method handle, which the JIT compiles like handwritten code. The handles are built
 * on first use, because a process uses few of the record types. Two threads may both build one, with equal results.
 */
final class RecordCodec implements Codec<Object> {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
    private static final MethodType WRITE_TYPE = MethodType.methodType(void.class, ByteWriter.class, Object.class);
    private static final MethodType READ_TYPE = MethodType.methodType(Object.class, ByteReader.class);
    /** The method name suffixes for components that would otherwise be boxed. */
    private static final Map<Class<?>, String> PRIMITIVE_NAMES = Map.of(int.class, "VarInt", long.class, "VarLong");

    private final Class<?> type;
    private volatile @Nullable MethodHandle encoder;
    private volatile @Nullable MethodHandle decoder;

    RecordCodec(Class<?> type) {
        this.type = type;
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        try {
            MethodHandle handle = encoder;
            if (handle == null) {
                handle = composeEncoder();
                encoder = handle;
            }
            handle.invokeExact(writer, value);
        } catch (RuntimeException | Error exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new IllegalStateException("cannot encode " + type.getName(), exception);
        }
    }

    @Override
    public Object read(ByteReader reader) {
        try {
            MethodHandle handle = decoder;
            if (handle == null) {
                handle = composeDecoder();
                decoder = handle;
            }
            return (Object) handle.invokeExact(reader);
        } catch (MalformedDataException | Error exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new MalformedDataException(
                    "invalid " + type.getSimpleName() + ": " + exception.getMessage(), exception);
        }
    }

    private MethodHandle composeEncoder() throws ReflectiveOperationException {
        MethodHandle handle = MethodHandles.empty(WRITE_TYPE);
        for (RecordComponent component : List.of(type.getRecordComponents()).reversed()) {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            String name = PRIMITIVE_NAMES.get(component.getType());
            MethodHandle write = name != null
                    ? LOOKUP.findVirtual(
                            ByteWriter.class, "write" + name, MethodType.methodType(void.class, component.getType()))
                    : LOOKUP.findVirtual(Codec.class, "write", WRITE_TYPE)
                            .bindTo(CodecFactory.createComponentCodec(component.getAnnotatedType()));
            MethodHandle get = LOOKUP.unreflect(accessor)
                    .asType(MethodType.methodType(write.type().lastParameterType(), Object.class));
            handle = MethodHandles.foldArguments(handle, MethodHandles.filterArguments(write, 1, get));
        }
        return handle;
    }

    private MethodHandle composeDecoder() throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        MethodHandle[] reads = new MethodHandle[components.length];
        MethodType erasedType = MethodType.methodType(Object.class);
        for (int index = 0; index < components.length; index++) {
            String name = PRIMITIVE_NAMES.get(components[index].getType());
            reads[index] = name != null
                    ? LOOKUP.findVirtual(
                            ByteReader.class, "read" + name, MethodType.methodType(components[index].getType()))
                    : LOOKUP.findVirtual(Codec.class, "read", READ_TYPE)
                            .bindTo(CodecFactory.createComponentCodec(components[index].getAnnotatedType()));
            erasedType = erasedType.appendParameterTypes(reads[index].type().returnType());
        }
        Constructor<?> constructor = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        // filterArguments specifies that its filters run from left to right.
        MethodHandle handle = MethodHandles.filterArguments(
                LOOKUP.unreflectConstructor(constructor).asType(erasedType), 0, reads);
        return MethodHandles.permuteArguments(handle, READ_TYPE, new int[components.length]);
    }
}
