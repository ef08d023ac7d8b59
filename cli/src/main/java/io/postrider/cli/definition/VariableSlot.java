package io.postrider.cli.definition;

import com.oracle.truffle.api.frame.Frame;
import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.api.frame.FrameSlotKind;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.access.ScopeFrameNode;
import com.oracle.truffle.js.runtime.JSFrameUtil;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.interop.InteropFunction;
import com.oracle.truffle.js.runtime.objects.Dead;
import com.oracle.truffle.js.runtime.objects.ExportResolution;
import java.lang.reflect.Field;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** One instance of a variable that a function has captured. No public API reads a closure, so this class uses the internals of GraalJS. */
record VariableSlot(Frame frame, int index) {
    private static final Field RECEIVER = findReceiverField();

    /** Returns the slot that {@code name} has in the scopes around {@code function}. For an import, it is that of the export. */
    static @Nullable VariableSlot findSlot(Value function, String name) {
        Object receiver = getReceiver(function);
        // Reading a member through the polyglot API wraps a function.
        Object unwrapped = receiver instanceof InteropFunction wrapper ? wrapper.getFunction() : receiver;
        if (!(unwrapped instanceof JSFunctionObject closure)) {
            return null;
        }
        for (Frame frame = closure.getEnclosingFrame();
                frame != null && frame != JSFrameUtil.NULL_MATERIALIZED_FRAME;
                frame = getParent(frame)) {
            VariableSlot slot = findInFrame(frame, name);
            if (slot != null) {
                return slot.readObject() instanceof ExportResolution export && !export.isNamespace()
                        ? findInFrame(
                                export.getModule().getEnvironment(),
                                export.getBindingName().toString())
                        : slot;
            }
        }
        return null;
    }

    /** Returns null if the variable is not initialized, or is the namespace of an import. */
    @Nullable
    Value readValue(Context context) {
        Object object = readObject();
        return object == null || object instanceof Dead || object instanceof ExportResolution
                ? null
                : context.asValue(object);
    }

    private @Nullable Object readObject() {
        return frame.getTag(index) == FrameSlotKind.Illegal.tag ? null : frame.getValue(index);
    }

    private static @Nullable VariableSlot findInFrame(@Nullable Frame frame, String name) {
        for (int index = 0; frame != null && index < frame.getFrameDescriptor().getNumberOfSlots(); index++) {
            if (frame.getFrameDescriptor().getSlotName(index) instanceof TruffleString slotName
                    && slotName.toString().equals(name)) {
                return new VariableSlot(frame, index);
            }
        }
        return null;
    }

    private static @Nullable Frame getParent(Frame frame) {
        FrameDescriptor descriptor = frame.getFrameDescriptor();
        int index = ScopeFrameNode.PARENT_SCOPE_SLOT_INDEX;
        return descriptor.getNumberOfSlots() > index
                        && ScopeFrameNode.PARENT_SCOPE_IDENTIFIER.equals(descriptor.getSlotName(index))
                        && new VariableSlot(frame, index).readObject() instanceof Frame parent
                ? parent
                : JSFrameUtil.getParentFrame(frame);
    }

    private static Object getReceiver(Value value) {
        try {
            return RECEIVER.get(value);
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("cannot read " + RECEIVER, exception);
        }
    }

    private static Field findReceiverField() {
        try {
            Field field = Value.class.getSuperclass().getDeclaredField("receiver");
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException exception) {
            throw new IllegalStateException("this version of GraalJS has no Value.receiver", exception);
        }
    }
}
