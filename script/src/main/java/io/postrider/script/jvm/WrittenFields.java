package io.postrider.script.jvm;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The fields that {@code writeBriefcase} may read, by the bytecode of the group's own classes. Such a field is part of the stored
 * form even if it has no effect on one briefcase, like the start index of a ring buffer whose elements are equal.
 */
final class WrittenFields {
    private final Map<Class<?>, ClassModel> modelsByClass;
    private final Set<String> fieldNames = new HashSet<>();
    private final Set<String> visitedMethods = new HashSet<>();
    private final Queue<MethodModel> pendingMethods = new ArrayDeque<>();

    WrittenFields(Map<Class<?>, ClassModel> modelsByClass) {
        this.modelsByClass = modelsByClass;
        addMethods(_ -> true, "writeBriefcase"::equals);
        for (MethodModel method = pendingMethods.poll(); method != null; method = pendingMethods.poll()) {
            method.code().ifPresent(code -> code.forEach(this::visitInstruction));
        }
    }

    boolean hasField(Field field) {
        Class<?> owner = field.getDeclaringClass();
        // The JDK calls the methods of a collection.
        return Iterable.class.isAssignableFrom(owner)
                || Map.class.isAssignableFrom(owner)
                || modelsByClass.keySet().stream()
                        .anyMatch(type -> owner.isAssignableFrom(type)
                                && fieldNames.contains(type.descriptorString() + field.getName()));
    }

    private void visitInstruction(CodeElement element) {
        switch (element) {
            case FieldInstruction access
            when access.opcode() == Opcode.GETFIELD ->
                fieldNames.add(access.owner().asSymbol().descriptorString()
                        + access.name().stringValue());
            case InvokeInstruction call ->
                addCall(call.owner().asSymbol(), call.name().stringValue());
            // The JDK may call any method of an iterator or a comparator.
            case NewObjectInstruction creation ->
                addMethods(
                        type -> type.descriptorString()
                                .equals(creation.className().asSymbol().descriptorString()),
                        _ -> true);
            case InvokeDynamicInstruction call -> {
                for (ConstantDesc argument : call.bootstrapArgs()) {
                    if (argument instanceof DirectMethodHandleDesc handle) {
                        addCall(handle.owner(), handle.methodName());
                    }
                }
            }
            default -> {}
        }
    }

    /** Adds the overrides, and the methods that {@code owner} may inherit. */
    private void addCall(ClassDesc owner, String name) {
        boolean isConstructor = name.equals("<init>");
        addMethods(
                type -> (!isConstructor && isSubtype(type, owner))
                        || modelsByClass.keySet().stream()
                                .anyMatch(subtype -> type.isAssignableFrom(subtype)
                                        && subtype.descriptorString().equals(owner.descriptorString())),
                name::equals);
    }

    private void addMethods(Predicate<Class<?>> isOwner, Predicate<String> isName) {
        modelsByClass.forEach((type, model) -> {
            for (MethodModel method : model.methods()) {
                String name = method.methodName().stringValue();
                if (isName.test(name)
                        && isOwner.test(type)
                        && visitedMethods.add(type.getName() + " " + name + method.methodType())) {
                    pendingMethods.add(method);
                }
            }
        });
    }

    private static boolean isSubtype(Class<?> type, ClassDesc supertype) {
        if (type.descriptorString().equals(supertype.descriptorString())
                || (type.getSuperclass() != null && isSubtype(type.getSuperclass(), supertype))) {
            return true;
        }
        for (Class<?> implemented : type.getInterfaces()) {
            if (isSubtype(implemented, supertype)) {
                return true;
            }
        }
        return false;
    }
}
