package io.postrider.script.jvm;

import io.postrider.script.worker.LimitExceededException;
import io.postrider.script.worker.ScriptThread;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Superclass;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads the classes of one Java group. It applies {@link DeterminismTransform}, and inserts safepoint polls so that the
 * watchdog can stop their loops.
 */
final class HandlerClassLoader extends ClassLoader {
    static final String NAME = "handler";

    private static final int MAX_EXPANDED_JAR_BYTES = 64 << 20;
    private static final ClassDesc SCRIPT_THREAD = ClassDesc.of(ScriptThread.class.getName());
    private static final Set<String> RUNTIME_CLASS_NAMES = Set.of(
            ScriptThread.class.getName(),
            OrderedCollections.class.getName(),
            Scalars.class.getName(),
            NestedArrays.class.getName());

    private final Map<String, byte[]> filesByPath;
    private final String handlerClassName;
    private final AtomicReference<@Nullable Constants> statics = new AtomicReference<>();
    /** The loader that new groups of this code use. */
    private final AtomicReference<HandlerClassLoader> current;

    /** Throws {@link IllegalArgumentException} if the jar cannot be read. */
    HandlerClassLoader(String handlerClassName, byte[] jar) {
        super(NAME, HandlerClassLoader.class.getClassLoader());
        filesByPath = new HashMap<>();
        this.handlerClassName = handlerClassName;
        current = new AtomicReference<>(this);
        readJar(jar);
    }

    private HandlerClassLoader(HandlerClassLoader previous) {
        super(NAME, previous.getParent());
        filesByPath = previous.filesByPath;
        handlerClassName = previous.handlerClassName;
        current = previous.current;
    }

    HandlerClassLoader getCurrent() {
        return Objects.requireNonNull(current.get());
    }

    /** Replaces this loader, whose static fields a run may have changed. */
    void invalidate() {
        current.compareAndSet(this, new HandlerClassLoader(this));
    }

    /** Runs the static initializers at the first call. */
    Constants getStatics() throws ClassNotFoundException {
        if (statics.get() == null) {
            SortedSet<String> names = new TreeSet<>();
            collectUsedClasses(handlerClassName, names);
            List<Class<?>> classes = new ArrayList<>();
            for (String name : names) {
                classes.add(loadClass(name));
            }
            statics.compareAndSet(null, new Constants(this, classes));
        }
        return Objects.requireNonNull(statics.get());
    }

    /** The group's own classes are in the handler's package or below it. The others are libraries. */
    boolean isOwnClass(Class<?> type) {
        return type.getClassLoader() == this && !type.isArray() && isOwnName(type.getName());
    }

    boolean hasClass(String className) {
        return filesByPath.containsKey(getClassPath(className));
    }

    /** The group's own classes take precedence over the node's libraries, except for the types of the handler API. */
    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        byte[] content = filesByPath.get(getClassPath(name));
        if (content == null || name.startsWith("io.postrider.protocol.") || RUNTIME_CLASS_NAMES.contains(name)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        ClassFile classFile =
                ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(this)));
        ClassTransform replaceSuperclass = (builder, element) -> {
            if (element instanceof Superclass superclass) {
                builder.withSuperclass(DeterminismTransform.getOrderedClass(
                        superclass.superclassEntry().asSymbol()));
            } else {
                builder.with(element);
            }
        };
        byte[] instrumented = classFile.transformClass(
                classFile.parse(content),
                ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(PollInserter::new)
                                .andThen(new DeterminismTransform(isOwnName(name))))
                        .andThen(replaceSuperclass));
        return defineClass(name, instrumented, 0, instrumented.length);
    }

    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
        byte[] content = filesByPath.get(name);
        return content == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(content);
    }

    private boolean isOwnName(String className) {
        String packagePrefix = handlerClassName.substring(0, handlerClassName.lastIndexOf('.') + 1);
        return packagePrefix.isEmpty() ? !className.contains(".") : className.startsWith(packagePrefix);
    }

    /** Follows member references only: a jar may also hold the client program, which must not be initialized. */
    private void collectUsedClasses(String className, Set<String> names) {
        byte[] content = filesByPath.get(getClassPath(className));
        if (content != null && isOwnName(className) && names.add(className)) {
            for (PoolEntry entry : ClassFile.of().parse(content).constantPool()) {
                if (entry instanceof MemberRefEntry member) {
                    collectUsedClasses(member.owner().asInternalName().replace('/', '.'), names);
                }
            }
        }
    }

    private void readJar(byte[] jar) {
        int remainingBytes = MAX_EXPANDED_JAR_BYTES;
        try (ZipInputStream stream = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = stream.getNextEntry(); entry != null; entry = stream.getNextEntry()) {
                byte[] content = stream.readNBytes(remainingBytes + 1);
                remainingBytes -= content.length;
                if (remainingBytes < 0) {
                    throw new LimitExceededException("jar expands to more than " + MAX_EXPANDED_JAR_BYTES + " bytes");
                }
                filesByPath.put(entry.getName(), content);
            }
        } catch (IOException exception) {
            throw new IllegalArgumentException("cannot read the jar: " + exception.getMessage(), exception);
        }
    }

    static String getClassPath(String className) {
        return className.replace('.', '/') + ".class";
    }

    /** Polls at method entry, for recursion, and before each backward branch, for loops. */
    private static final class PollInserter implements CodeTransform {
        private final Set<Label> earlierLabels = new HashSet<>();

        @Override
        public void atStart(CodeBuilder builder) {
            insertPoll(builder);
        }

        @Override
        public void accept(CodeBuilder builder, CodeElement element) {
            if (element instanceof NewMultiArrayInstruction instruction) {
                NestedArrays.replaceInstruction(builder, instruction);
                return;
            }
            if (element instanceof LabelTarget target) {
                earlierLabels.add(target.label());
            } else if (element instanceof BranchInstruction branch && earlierLabels.contains(branch.target())) {
                insertPoll(builder);
            }
            builder.with(element);
        }

        private static void insertPoll(CodeBuilder builder) {
            builder.invokestatic(SCRIPT_THREAD, "pollSafepoint", ConstantDescs.MTD_void);
        }
    }
}
