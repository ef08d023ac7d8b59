package io.postrider.script.jvm;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.HashSet;
import java.util.Set;

/** Finds accesses to the static fields of a jar. It follows calls by their declared class and name, and not into overrides. */
final class StaticAccess {
    private final HandlerJar jar;
    private final Set<String> visitedMethods = new HashSet<>();

    private StaticAccess(HandlerJar jar) {
        this.jar = jar;
    }

    static boolean isReachableFromConstructor(HandlerJar jar, Class<?> type) {
        return new StaticAccess(jar).isReachableFromMethod(type.getName(), ConstantDescs.INIT_NAME);
    }

    private boolean isReachableFromMethod(String className, String methodName) {
        byte[] content = jar.findClassFile(className);
        return content != null
                && visitedMethods.add(className + " " + methodName)
                && ClassFile.of().parse(content).methods().stream()
                        .filter(method -> method.methodName().equalsString(methodName))
                        .flatMap(method -> method.code().stream())
                        .anyMatch(code -> code.elementStream().anyMatch(this::isReachableFromInstruction));
    }

    private boolean isReachableFromInstruction(CodeElement element) {
        return switch (element) {
            case FieldInstruction access ->
                (access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.PUTSTATIC)
                        && jar.findClassFile(getClassName(access.owner())) != null;
            case InvokeInstruction call ->
                isReachableFromMethod(getClassName(call.owner()), call.name().stringValue());
            case InvokeDynamicInstruction call ->
                call.bootstrapArgs().stream()
                        .anyMatch(argument -> argument instanceof DirectMethodHandleDesc handle
                                && isReachableFromMethod(getClassName(handle), handle.methodName()));
            default -> false;
        };
    }

    private static String getClassName(ClassEntry type) {
        return type.asInternalName().replace('/', '.');
    }

    private static String getClassName(DirectMethodHandleDesc handle) {
        String packageName = handle.owner().packageName();
        return (packageName.isEmpty() ? "" : packageName + ".") + handle.owner().displayName();
    }
}
