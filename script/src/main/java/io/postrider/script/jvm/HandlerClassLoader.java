package io.postrider.script.jvm;

import io.postrider.script.worker.ScriptThread;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Superclass;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.net.URL;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Loads the classes of one Java group for one thread. It applies {@link DeterminismTransform}, and inserts safepoint polls so that the
 * watchdog can stop their loops.
 */
final class HandlerClassLoader extends ClassLoader {
    static final String NAME = "handler";

    private static final ClassDesc SCRIPT_THREAD = ClassDesc.of(ScriptThread.class.getName());
    private static final Set<String> RUNTIME_CLASS_NAMES = Set.of(
            ScriptThread.class.getName(),
            OrderedCollections.class.getName(),
            LibraryConstants.class.getName(),
            Scalars.class.getName(),
            NestedArrays.class.getName());

    final LibraryConstants libraryConstants = new LibraryConstants(this);

    private final HandlerJar jar;
    private final String handlerClassName;
    private final Map<String, String> libraryStrings;
    /** The loaded classes with static state that {@link Constants} does not cover. */
    private final Set<String> uncheckedClassNames = ConcurrentHashMap.newKeySet();

    private final List<Class<?>> ownClasses = new ArrayList<>();

    private final Map<Class<?>, Boolean> staticAccessByClass = new HashMap<>();

    private boolean isValid = true;
    private @Nullable WrittenFields writtenFields;

    HandlerClassLoader(String handlerClassName, HandlerJar jar) {
        super(NAME, HandlerClassLoader.class.getClassLoader());
        this.jar = jar;
        this.handlerClassName = handlerClassName;
        libraryStrings = jar.getStringConstants(name -> !isOwnName(name));
    }

    boolean isValid() {
        return isValid;
    }

    /** Ends the use of this loader, whose static fields a run may have changed. */
    void invalidate() {
        isValid = false;
    }

    boolean hasUncheckedState() {
        return !uncheckedClassNames.isEmpty();
    }

    /** Runs the static initializers in the order of their first reference, as {@link InitializationOrder} corrects it. */
    Constants getStatics() throws ClassNotFoundException {
        Set<String> usedNames = new LinkedHashSet<>();
        collectUsedClasses(handlerClassName, true, usedNames);
        for (String name : sortInitializers(usedNames)) {
            Class.forName(name, true, this);
        }
        uncheckedClassNames.removeAll(usedNames);

        // An object has the path of its first field in this order, and briefcases of format 2 have those without
        // interfaces.
        SortedSet<String> firstNames = new TreeSet<>();
        collectUsedClasses(handlerClassName, false, firstNames);
        Set<String> names = new LinkedHashSet<>(firstNames);
        names.addAll(new TreeSet<>(usedNames));
        List<Class<?>> classes = new ArrayList<>();
        for (String name : names) {
            classes.add(loadClass(name));
        }
        ownClasses.addAll(classes);
        return new Constants(this, classes);
    }

    /** Must follow {@link #getStatics}. */
    WrittenFields getWrittenFields() {
        if (writtenFields == null) {
            Map<Class<?>, ClassModel> modelsByClass = new HashMap<>();
            ownClasses.forEach(type -> modelsByClass.put(type, parseClass(type.getName())));
            writtenFields = new WrittenFields(modelsByClass);
        }
        return writtenFields;
    }

    /** Returns a set that all loaders of this code share. */
    Set<String> getIndexFieldNames() {
        return jar.indexFieldNames;
    }

    boolean hasConstructorWithStaticAccess(Class<?> type) {
        return staticAccessByClass.computeIfAbsent(type, _ -> StaticAccess.isReachableFromConstructor(jar, type));
    }

    private ClassModel parseClass(String name) {
        return ClassFile.of().parse(Objects.requireNonNull(jar.findClassFile(name)));
    }

    private List<String> sortInitializers(Set<String> names) {
        SequencedMap<String, ClassModel> modelsByName = new LinkedHashMap<>();
        for (String name : names) {
            modelsByName.put(name, parseClass(name));
        }
        return InitializationOrder.sortClasses(modelsByName);
    }

    /** The group's own classes are in the handler's package or below it. The others are libraries. */
    boolean isOwnClass(Class<?> type) {
        return type.getClassLoader() == this && !type.isArray() && isOwnName(type.getName());
    }

    /** Returns whether a library could find {@code text} identical to one of its string constants. */
    boolean isLibraryString(String text) {
        return !libraryStrings.isEmpty() && libraryStrings.get(text) == (Object) text;
    }

    boolean hasClass(String className) {
        return jar.findClassFile(className) != null;
    }

    /** The group's own classes take precedence over the node's libraries, except for the types of the handler API. */
    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        byte[] content = jar.findClassFile(name);
        if (content == null || name.startsWith("io.postrider.protocol.") || RUNTIME_CLASS_NAMES.contains(name)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        if (HandlerJar.hasStaticState(content)) {
            uncheckedClassNames.add(name);
        }
        byte[] instrumented = jar.instrumentedClassesByName.computeIfAbsent(name, _ -> instrumentClass(name, content));
        return defineClass(name, instrumented, 0, instrumented.length);
    }

    private byte[] instrumentClass(String name, byte[] content) {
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
        return classFile.transformClass(
                classFile.parse(content),
                ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(PollInserter::new)
                                .andThen(new DeterminismTransform(isOwnName(name))))
                        .andThen(replaceSuperclass)
                        .andThen(ClassTransform.transformingMethodBodies(
                                method -> !isOwnName(name)
                                        && method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME),
                                HandlerClassLoader::registerBeforeReturn)));
    }

    private static void registerBeforeReturn(CodeBuilder builder, CodeElement element) {
        if (element instanceof ReturnInstruction) {
            builder.invokestatic(
                            ConstantDescs.CD_MethodHandles,
                            "lookup",
                            MethodTypeDesc.of(ConstantDescs.CD_MethodHandles_Lookup))
                    .invokestatic(
                            ClassDesc.of(LibraryConstants.class.getName()),
                            "registerClass",
                            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_MethodHandles_Lookup));
        }
        builder.with(element);
    }

    @Override
    public @Nullable URL getResource(String name) {
        URL url = jar.findUrl(name);
        return url == null ? super.getResource(name) : url;
    }

    /** The node's providers of a service would not implement the jar's copy of its interface. */
    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
        URL url = jar.findUrl(name);
        if (url != null) {
            return Collections.enumeration(List.of(url));
        }
        return hasClass(name.replaceFirst("^META-INF/services/", ""))
                ? Collections.emptyEnumeration()
                : super.getResources(name);
    }

    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
        byte[] content = jar.findFile(name);
        return content == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(content);
    }

    private boolean isOwnName(String className) {
        String packagePrefix = handlerClassName.substring(0, handlerClassName.lastIndexOf('.') + 1);
        return packagePrefix.isEmpty() ? !className.contains(".") : className.startsWith(packagePrefix);
    }

    /** Follows member references only: a jar may also hold the client program, which must not be initialized. */
    private void collectUsedClasses(String className, boolean followsInterfaces, Set<String> names) {
        byte[] content = jar.findClassFile(className);
        if (content != null && isOwnName(className) && names.add(className)) {
            ClassModel model = ClassFile.of().parse(content);
            List<ClassEntry> references = new ArrayList<>();
            for (PoolEntry entry : model.constantPool()) {
                if (entry instanceof MemberRefEntry member) {
                    references.add(member.owner());
                }
            }
            references.addAll(followsInterfaces ? model.interfaces() : List.of());
            for (ClassEntry reference : references) {
                collectUsedClasses(reference.asInternalName().replace('/', '.'), followsInterfaces, names);
            }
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
