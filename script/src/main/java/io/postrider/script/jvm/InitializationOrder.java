package io.postrider.script.jvm;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Orders the static initializers of a group's classes. The class that starts a cycle decides its values, so a cycle starts at a
 * class for which no initializer reads another's field before its assignment. See journal/bugs/n89-initialization-order.md.
 */
final class InitializationOrder {
    private final Map<String, ClassModel> modelsByName;
    private final Set<String> initializedNames;
    private final Set<String> startedNames = new LinkedHashSet<>();
    private final ArrayDeque<String> runningNames = new ArrayDeque<>();
    private final Map<String, Set<String>> unassignedFieldsByClass = new HashMap<>();
    private final Set<String> visitedMethods = new HashSet<>();

    private boolean readsUnassignedField;

    /** Follows the bytecode of the initializer of {@code className}, with all of its branches. */
    private InitializationOrder(Map<String, ClassModel> modelsByName, Set<String> initializedNames, String className) {
        this.modelsByName = modelsByName;
        this.initializedNames = initializedNames;
        visitClass(className);
    }

    /** Returns the keys of {@code modelsByName}. The first, which is the handler's class, stays first. */
    static List<String> sortClasses(SequencedMap<String, ClassModel> modelsByName) {
        Set<String> sortedNames = new LinkedHashSet<>();
        Set<String> initializedNames = new HashSet<>();
        for (String name : modelsByName.keySet()) {
            InitializationOrder chosen = new InitializationOrder(modelsByName, initializedNames, name);
            if (chosen.readsUnassignedField && !sortedNames.isEmpty()) {
                chosen = chosen.startedNames.stream()
                        .map(other -> new InitializationOrder(modelsByName, initializedNames, other))
                        .filter(other -> !other.readsUnassignedField && other.startedNames.contains(name))
                        .findFirst()
                        .orElse(chosen);
            }
            chosen.startedNames.stream().limit(1).forEach(sortedNames::add);
            sortedNames.add(name);
            initializedNames.addAll(chosen.startedNames);
        }
        return new ArrayList<>(sortedNames);
    }

    private void visitClass(String name) {
        ClassModel model = modelsByName.get(name);
        if (model == null || initializedNames.contains(name) || !startedNames.add(name)) {
            return;
        }
        List<CodeElement> code = listCode(model, ConstantDescs.CLASS_INIT_NAME, "()V");
        Set<String> unassignedFields = new HashSet<>();
        for (CodeElement element : code) {
            if (element instanceof FieldInstruction access
                    && access.opcode() == Opcode.PUTSTATIC
                    && getClassName(access.owner()).equals(name)) {
                unassignedFields.add(access.name().stringValue());
            }
        }
        unassignedFieldsByClass.put(name, unassignedFields);
        runningNames.push(name);
        model.superclass().ifPresent(superclass -> visitClass(getClassName(superclass)));
        code.forEach(this::visitInstruction);
        runningNames.pop();
    }

    private void visitInstruction(CodeElement element) {
        switch (element) {
            case FieldInstruction access
            when access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.PUTSTATIC -> visitField(access);
            case NewObjectInstruction creation -> visitClass(getClassName(creation.className()));
            case InvokeInstruction call ->
                visitMethod(
                        getClassName(call.owner()),
                        call.name().stringValue(),
                        call.type().stringValue());
            case InvokeDynamicInstruction call -> {
                for (ConstantDesc argument : call.bootstrapArgs()) {
                    if (argument instanceof DirectMethodHandleDesc handle) {
                        String owner = handle.owner().descriptorString();
                        visitMethod(
                                owner.substring(1, owner.length() - 1).replace('/', '.'),
                                handle.methodName(),
                                handle.lookupDescriptor());
                    }
                }
            }
            default -> {}
        }
    }

    private void visitField(FieldInstruction access) {
        String owner = getClassName(access.owner());
        visitClass(owner);
        Set<String> unassignedFields = unassignedFieldsByClass.get(owner);
        if (unassignedFields != null && access.opcode() == Opcode.PUTSTATIC) {
            unassignedFields.remove(access.name().stringValue());
        } else if (unassignedFields != null && !owner.equals(runningNames.peek())) {
            readsUnassignedField |= unassignedFields.contains(access.name().stringValue());
        }
    }

    private void visitMethod(String owner, String name, String descriptor) {
        ClassModel model = modelsByName.get(owner);
        if (model != null && visitedMethods.add(runningNames.peek() + " " + owner + "." + name + descriptor)) {
            visitClass(owner);
            listCode(model, name, descriptor).forEach(this::visitInstruction);
        }
    }

    private static List<CodeElement> listCode(ClassModel model, String name, String descriptor) {
        return model.methods().stream()
                .filter(method -> method.methodName().equalsString(name)
                        && method.methodType().equalsString(descriptor))
                .findFirst()
                .flatMap(MethodModel::code)
                .map(CodeModel::elementList)
                .orElse(List.of());
    }

    private static String getClassName(ClassEntry entry) {
        return entry.asInternalName().replace('/', '.');
    }
}
