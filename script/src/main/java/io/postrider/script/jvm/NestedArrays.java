package io.postrider.script.jvm;

import io.postrider.script.worker.ScriptThread;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Array;

/** An interruptible {@code multianewarray}. The instruction itself can fill the heap without reaching a poll. */
public final class NestedArrays {
    private NestedArrays() {}

    public static Object createArray(int[] lengths, Class<?> type) {
        for (int length : lengths) {
            if (length < 0) {
                throw new NegativeArraySizeException(Integer.toString(length));
            }
        }
        return createDimension(lengths, 0, type);
    }

    static void replaceInstruction(CodeBuilder builder, NewMultiArrayInstruction instruction) {
        builder.loadConstant(instruction.dimensions()).newarray(TypeKind.INT);
        for (int index = instruction.dimensions() - 1; index >= 0; index--) {
            builder.dup_x1().swap().loadConstant(index).swap().iastore();
        }
        builder.ldc(instruction.arrayType())
                .invokestatic(
                        ClassDesc.of(NestedArrays.class.getName()),
                        "createArray",
                        MethodTypeDesc.of(
                                ConstantDescs.CD_Object, ConstantDescs.CD_int.arrayType(), ConstantDescs.CD_Class))
                .checkcast(instruction.arrayType());
    }

    private static Object createDimension(int[] lengths, int depth, Class<?> type) {
        ScriptThread.pollSafepoint();
        Object array = Array.newInstance(type.getComponentType(), lengths[depth]);
        for (int index = 0; depth + 1 < lengths.length && index < lengths[depth]; index++) {
            ((Object[]) array)[index] = createDimension(lengths, depth + 1, type.getComponentType());
        }
        return array;
    }
}
