package io.postrider.script.jvm;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Removes what a handler could observe but no commit can store: hash order, and the identity of scalars. */
final class DeterminismTransform implements CodeTransform {
    private static final ClassDesc ORDERED_COLLECTIONS = describeClass(OrderedCollections.class);
    private static final MethodTypeDesc COMPARISON =
            MethodTypeDesc.of(ConstantDescs.CD_boolean, ConstantDescs.CD_Object, ConstantDescs.CD_Object);
    private static final Map<ClassDesc, ClassDesc> ORDERED_CLASSES = Map.of(
            describeClass(HashMap.class), describeClass(LinkedHashMap.class),
            describeClass(HashSet.class), describeClass(LinkedHashSet.class));
    private static final Set<ClassDesc> FACTORY_CLASSES = Stream.of(
                    Map.class, Set.class, HashMap.class, HashSet.class, Collectors.class)
            .map(DeterminismTransform::describeClass)
            .collect(Collectors.toSet());
    private static final Set<String> FACTORY_SIGNATURES = Arrays.stream(OrderedCollections.class.getDeclaredMethods())
            .map(method -> method.getName()
                    + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                            .descriptorString())
            .collect(Collectors.toSet());

    private final boolean isOwnClass;

    /** A library keeps its {@code ==}, because it may use a string as a sentinel. */
    DeterminismTransform(boolean isOwnClass) {
        this.isOwnClass = isOwnClass;
    }

    static ClassDesc getOrderedClass(ClassDesc type) {
        return ORDERED_CLASSES.getOrDefault(type, type);
    }

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
        switch (element) {
            case NewObjectInstruction creation ->
                builder.new_(getOrderedClass(creation.className().asSymbol()));
            case InvokeInstruction call
            when call.opcode() == Opcode.INVOKESPECIAL && !call.isInterface() ->
                builder.invokespecial(
                        getOrderedClass(call.owner().asSymbol()), call.name().stringValue(), call.typeSymbol());
            case InvokeInstruction call
            when call.opcode() == Opcode.INVOKESTATIC
                    && FACTORY_CLASSES.contains(call.owner().asSymbol()) -> redirectFactory(builder, call);
            case InvokeDynamicInstruction call ->
                builder.invokedynamic(call.invokedynamic()
                        .asSymbol()
                        .withArgs(call.bootstrapArgs().stream()
                                .map(DeterminismTransform::redirectMethodReference)
                                .toArray(ConstantDesc[]::new)));
            case BranchInstruction branch
            when isOwnClass && (branch.opcode() == Opcode.IF_ACMPEQ || branch.opcode() == Opcode.IF_ACMPNE) ->
                builder.invokestatic(describeClass(Scalars.class), "areIdentical", COMPARISON)
                        .branch(branch.opcode() == Opcode.IF_ACMPEQ ? Opcode.IFNE : Opcode.IFEQ, branch.target());
            default -> builder.with(element);
        }
    }

    private static void redirectFactory(CodeBuilder builder, InvokeInstruction call) {
        String name = call.name().stringValue();
        MethodTypeDesc type = call.typeSymbol();
        if (FACTORY_SIGNATURES.contains(name + type.descriptorString())) {
            builder.invokestatic(ORDERED_COLLECTIONS, name, type);
        } else if (name.equals("of")) {
            builder.loadConstant(type.parameterCount()).anewarray(ConstantDescs.CD_Object);
            for (int index = type.parameterCount() - 1; index >= 0; index--) {
                builder.dup_x1().swap().loadConstant(index).swap().aastore();
            }
            builder.invokestatic(
                    ORDERED_COLLECTIONS,
                    type.returnType().equals(ConstantDescs.CD_Map) ? "ofKeysAndValues" : "of",
                    MethodTypeDesc.of(type.returnType(), ConstantDescs.CD_Object.arrayType()));
        } else {
            builder.with(call);
        }
    }

    private static ConstantDesc redirectMethodReference(ConstantDesc argument) {
        if (!(argument instanceof DirectMethodHandleDesc handle) || !FACTORY_CLASSES.contains(handle.owner())) {
            return argument;
        }
        if (handle.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
            return MethodHandleDesc.of(
                    handle.kind(), getOrderedClass(handle.owner()), handle.methodName(), handle.lookupDescriptor());
        }
        String name = handle.methodName().equals("of") && handle.owner().equals(ConstantDescs.CD_Map)
                ? "ofPairs"
                : handle.methodName();
        return FACTORY_SIGNATURES.contains(name + handle.lookupDescriptor())
                ? MethodHandleDesc.of(
                        DirectMethodHandleDesc.Kind.STATIC, ORDERED_COLLECTIONS, name, handle.lookupDescriptor())
                : argument;
    }

    private static ClassDesc describeClass(Class<?> type) {
        return ClassDesc.of(type.getName());
    }
}
