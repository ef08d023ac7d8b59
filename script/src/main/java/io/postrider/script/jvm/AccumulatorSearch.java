package io.postrider.script.jvm;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects of the JDK and of libraries that accumulate private state, such as a checksum or a counter. No snapshot covers
 * them, because the other private fields of a library are caches. See journal/bugs/k18-undetected-java-state.md.
 */
final class AccumulatorSearch {
    /** Deeper objects belong to the implementation of a library, such as its symbol table. */
    private static final int MAX_DEPTH = 1;

    private static final Pattern ARITHMETIC_OPCODE = Pattern.compile(".(ADD|SUB|MUL|DIV|REM|XOR)");
    private static final Pattern ATOMIC_UPDATE = Pattern.compile(
            "java/util/concurrent/atomic/\\w+\\.(getAnd)?(?i:increment|decrement|add|accumulate)(AndGet)?");

    private final HandlerClassLoader loader;
    /** The names of the methods that the group's classes call outside their initializers. */
    private final Set<String> calledNames = new HashSet<>();

    AccumulatorSearch(HandlerClassLoader loader, List<Class<?>> ownClasses) {
        this.loader = loader;
        for (Class<?> type : ownClasses) {
            for (MethodModel method : loader.parseClass(type.getName()).methods()) {
                if (!method.methodName().stringValue().startsWith("<")) {
                    calledNames.addAll(listCalledNames(method));
                }
            }
        }
    }

    /**
     * Returns a description of the state of {@code object}, or null. {@code copy} is its counterpart after another initialization.
     * This advances random generators.
     */
    @Nullable
    String describeState(Object object, @Nullable Object copy) {
        return describeState(object, copy, calledNames, 0);
    }

    private @Nullable String describeState(Object object, @Nullable Object copy, Set<String> entryNames, int depth) {
        if (object instanceof RandomGenerator generator) {
            boolean isSeeded = !(object instanceof SecureRandom || object instanceof ThreadLocalRandom)
                    && copy instanceof RandomGenerator other
                    && generator.nextLong() == other.nextLong();
            return isSeeded ? "the position of a seeded " + object.getClass().getName() : null;
        }
        if (object instanceof Checksum || object instanceof MessageDigest || object instanceof Iterator) {
            return depth == 0 ? "the state of a " + object.getClass().getName() : null;
        }
        List<Class<?>> classes = listLibraryClasses(object.getClass());
        Set<String> names = new HashSet<>(entryNames);
        Queue<String> pendingNames = new ArrayDeque<>(entryNames);
        List<MethodModel> methods = classes.stream()
                .flatMap(type -> loader.parseClass(type.getName()).methods().stream())
                .toList();
        for (String name = pendingNames.poll(); name != null; name = pendingNames.poll()) {
            for (MethodModel method : methods) {
                if (!method.methodName().equalsString(name)) {
                    continue;
                }
                String fieldName = findAccumulatedField(method, classes);
                if (fieldName != null) {
                    return "the field '" + fieldName + "', which "
                            + object.getClass().getName() + "." + name + " updates";
                }
                listCalledNames(method).stream().filter(names::add).forEach(pendingNames::add);
            }
        }
        return depth < MAX_DEPTH ? describeMembers(object, copy, classes, names, depth) : null;
    }

    private @Nullable String describeMembers(
            Object object, @Nullable Object copy, List<Class<?>> classes, Set<String> entryNames, int depth) {
        for (Class<?> type : classes) {
            for (Field field : type.getDeclaredFields()) {
                Object member =
                        isStateField(field) && field.trySetAccessible() ? Constants.readField(field, object) : null;
                String description = member == null
                        ? null
                        : describeState(member, readCounterpart(field, copy), entryNames, depth + 1);
                if (description != null) {
                    return description;
                }
            }
        }
        return null;
    }

    /** The copy has classes of another loader. */
    private static @Nullable Object readCounterpart(Field field, @Nullable Object copy) {
        for (Class<?> type = copy == null ? null : copy.getClass(); type != null; type = type.getSuperclass()) {
            if (type.getName().equals(field.getDeclaringClass().getName())) {
                for (Field other : type.getDeclaredFields()) {
                    if (other.getName().equals(field.getName()) && other.trySetAccessible()) {
                        return Constants.readField(other, copy);
                    }
                }
            }
        }
        return null;
    }

    private List<Class<?>> listLibraryClasses(Class<?> objectClass) {
        List<Class<?>> classes = new ArrayList<>();
        for (Class<?> type = objectClass; type.getClassLoader() == loader; type = type.getSuperclass()) {
            if (!loader.isOwnClass(type) && loader.hasClass(type.getName())) {
                classes.add(type);
            }
        }
        return classes;
    }

    /** Returns a field that {@code method} reads and then assigns the result of arithmetic, or whose atomic number it advances. */
    private static @Nullable String findAccumulatedField(MethodModel method, List<Class<?>> classes) {
        Set<String> readNames = new HashSet<>();
        String atomicName = null;
        boolean followsArithmetic = false;
        for (CodeElement element : listElements(method)) {
            if (element instanceof FieldInstruction access && declaresField(classes, access)) {
                String name = access.name().stringValue();
                if (access.opcode() == Opcode.PUTFIELD && followsArithmetic && readNames.contains(name)) {
                    return name;
                }
                if (access.opcode() == Opcode.GETFIELD) {
                    readNames.add(name);
                    atomicName = access.type().stringValue().contains("/atomic/") ? name : atomicName;
                }
            } else if (atomicName != null
                    && element instanceof InvokeInstruction call
                    && ATOMIC_UPDATE
                            .matcher(call.owner().asInternalName() + "." + call.name())
                            .matches()) {
                return atomicName;
            }
            if (element instanceof Instruction instruction
                    && !(element instanceof StackInstruction || element instanceof ConvertInstruction)) {
                followsArithmetic = instruction instanceof OperatorInstruction
                        && ARITHMETIC_OPCODE
                                .matcher(instruction.opcode().name())
                                .matches();
            }
        }
        return null;
    }

    private static boolean declaresField(List<Class<?>> classes, FieldInstruction access) {
        String ownerName = access.owner().asInternalName().replace('/', '.');
        return classes.stream().anyMatch(type -> type.getName().equals(ownerName))
                && classes.stream()
                        .flatMap(type -> List.of(type.getDeclaredFields()).stream())
                        .anyMatch(field -> isStateField(field) && access.name().equalsString(field.getName()));
    }

    private static boolean isStateField(Field field) {
        return (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0;
    }

    /** Includes method references. Constructors change only new objects. */
    private static Collection<String> listCalledNames(MethodModel method) {
        List<String> names = new ArrayList<>();
        for (CodeElement element : listElements(method)) {
            if (element instanceof InvokeInstruction call) {
                names.add(call.name().stringValue());
            } else if (element instanceof InvokeDynamicInstruction call) {
                for (ConstantDesc argument : call.bootstrapArgs()) {
                    if (argument instanceof DirectMethodHandleDesc handle) {
                        names.add(handle.methodName());
                    }
                }
            }
        }
        names.removeIf(name -> name.startsWith("<"));
        return names;
    }

    private static List<CodeElement> listElements(MethodModel method) {
        return method.code().map(code -> code.elementList()).orElse(List.of());
    }
}
