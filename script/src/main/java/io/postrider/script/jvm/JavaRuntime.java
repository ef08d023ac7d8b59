package io.postrider.script.jvm;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Limits;
import io.postrider.script.worker.LanguageRuntime;
import io.postrider.script.worker.LiveGroup;
import io.postrider.script.worker.RecentCache;
import io.postrider.script.worker.RunContext;
import io.postrider.script.worker.RunMonitor;
import io.postrider.script.worker.RunStoppedError;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One thread's runtime for Java groups. It has its own classes, so that no two runs use a static field at once. */
public final class JavaRuntime implements LanguageRuntime {
    private static final int MAX_FRAME_COUNT = 10;

    private final RecentCache<String, HandlerJar> jarsByCodeHash;
    private final BiConsumer<String, byte[]> jarListener;
    private final JavaContext context;
    private final RunMonitor monitor;
    /** An entry lasts while a shard or a slot refers to its definition. */
    private final Map<GroupDefinition, LoadedCode> codesByDefinition = new WeakHashMap<>();

    private final RecentCache<String, LoadedCode> codesByHash = new RecentCache<>(32);
    private @Nullable Instance runningInstance;

    record Instance(
            HandlerClassLoader loader,
            HandlerGroup<Object> handlers,
            Constants constants,
            BriefcaseCodec codec,
            InitializationBudget budget)
            implements RunMonitor.SliceExtension {
        @Override
        public boolean tryExtendSlice(long durationNs) {
            return hasUncheckedState() && budget.tryCharge(durationNs);
        }

        /** Returns whether a run can change state that neither a rollback nor the check of constants covers. */
        boolean hasUncheckedState() {
            return constants.hasUncheckedState() || loader.hasUncheckedState();
        }
    }

    private static final class LoadedCode {
        final InitializationBudget budget = new InitializationBudget();

        @Nullable
        Instance instance;
    }

    private JavaRuntime(
            RecentCache<String, HandlerJar> jarsByCodeHash,
            BiConsumer<String, byte[]> jarListener,
            Limits limits,
            RunContext runContext) {
        this.jarListener = jarListener;
        this.jarsByCodeHash = jarsByCodeHash;
        context = new JavaContext(runContext, limits);
        monitor = runContext.getMonitor();
    }

    /** Returns a factory of runtimes that share their jars. {@code jarListener} gets the code hash and jar of each compiled source. */
    public static Function<RunContext, JavaRuntime> createFactory(
            Limits limits, BiConsumer<String, byte[]> jarListener) {
        RecentCache<String, HandlerJar> jarsByCodeHash = new RecentCache<>(32);
        return runContext -> new JavaRuntime(jarsByCodeHash, jarListener, limits, runContext);
    }

    @Override
    public LiveGroup createGroup(String mailbox, GroupDefinition definition) {
        return new JavaGroup(this, context, getInstance(definition, mailbox.isEmpty()), mailbox, definition);
    }

    @Override
    public void checkInitializers(GroupDefinition definition) {
        Instance instance = getInstance(definition, true);
        // The second copy must read another millisecond.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
        instance.constants.checkEqualValues(loadInstance(definition, new InitializationBudget(), true).constants);
    }

    /** These errors can unwind any statement, so code that is correct in plain Java may have left a cache half built. */
    @Override
    public void abortRun(Throwable failure) {
        if (runningInstance != null
                && runningInstance.hasUncheckedState()
                && (failure instanceof RunStoppedError
                        || failure instanceof VirtualMachineError
                        || failure instanceof LinkageError)) {
            runningInstance.loader.invalidate();
        }
    }

    @Override
    public void checkAbortedRun() {
        Instance instance = runningInstance;
        if (instance == null) {
            return;
        }
        try {
            checkConstants(instance);
        } catch (Throwable failure) {
            // An interrupted comparison may have missed a change.
            instance.loader.invalidate();
            throw failure;
        } finally {
            runningInstance = null;
        }
    }

    /** Throws if a run has changed a constant. */
    void checkConstants(Instance instance) {
        if (!instance.constants.getSnapshots().isEmpty()) {
            beginTransfer(instance, 0);
            instance.constants.checkUnchanged();
            monitor.endRun();
        }
    }

    RunMonitor beginRun(Instance instance) {
        selectInstance(instance);
        monitor.beginJavaRun(instance);
        return monitor;
    }

    RunMonitor beginTransfer(Instance instance, long byteCount) {
        selectInstance(instance);
        monitor.beginTransfer(instance, byteCount);
        return monitor;
    }

    private void selectInstance(Instance instance) {
        runningInstance = instance;
        Thread.currentThread().setContextClassLoader(instance.loader);
    }

    Instance getInstance(GroupDefinition definition, boolean isNewCode) {
        LoadedCode code = codesByDefinition.computeIfAbsent(
                definition, _ -> codesByHash.get(definition.codeHash(), LoadedCode::new));
        if (code.instance == null || !code.instance.loader.isValid()) {
            // Its caches may be what filled the heap.
            code.instance = null;
            runningInstance = null;
            code.budget.renewBudget();
            code.instance = loadInstance(definition, code.budget, isNewCode);
        }
        return code.instance;
    }

    private Instance loadInstance(GroupDefinition definition, InitializationBudget budget, boolean isNewCode) {
        HandlerJar jar = jarsByCodeHash.get(definition.codeHash(), () -> createJar(definition));
        return instantiateGroup(
                new HandlerClassLoader(definition.code().className(), jar), definition, budget, isNewCode);
    }

    @Override
    public String formatStack(Throwable failure, GroupDefinition definition) {
        return Arrays.stream(failure.getStackTrace())
                .filter(frame -> HandlerClassLoader.NAME.equals(frame.getClassLoaderName()))
                .limit(MAX_FRAME_COUNT)
                .map(frame -> "    at "
                        + new StackTraceElement(
                                frame.getClassName(),
                                frame.getMethodName(),
                                frame.getFileName(),
                                frame.getLineNumber()))
                .collect(Collectors.joining("\n"));
    }

    private HandlerJar createJar(GroupDefinition definition) {
        GroupCode code = definition.code();
        byte[] jar = code.content();
        if (code.language() == GroupCode.Language.JAVA_SOURCE) {
            // The compiler must not find the services of the group that ran last.
            Thread.currentThread().setContextClassLoader(JavaRuntime.class.getClassLoader());
            jar = SourceCompiler.compileSource(code.className(), new String(code.content(), StandardCharsets.UTF_8));
            jarListener.accept(definition.codeHash(), jar);
        }
        return new HandlerJar(jar);
    }

    @SuppressWarnings("unchecked")
    private Instance instantiateGroup(
            HandlerClassLoader loader, GroupDefinition definition, InitializationBudget budget, boolean isNewCode) {
        String className = definition.code().className();
        String subject = "class '" + className + "' of group '" + definition.name() + "'";
        if (!loader.hasClass(className)) {
            throw new IllegalArgumentException(subject + " is not in the group's code");
        }
        try {
            Class<?> type = loader.loadClass(className);
            checkClass(subject, type);
            monitor.setTimeoutMs(Math.max(definition.timeoutMs(), context.limits.handlerTimeoutMs()));
            Thread.currentThread().setContextClassLoader(loader);
            if (isNewCode) {
                monitor.beginJavaRun(budget::tryCharge);
            } else {
                monitor.beginTransfer(budget::tryCharge, 0);
            }
            Constants statics = loader.getStatics();
            HandlerGroup<Object> handlers =
                    (HandlerGroup<Object>) type.getConstructor().newInstance();
            Constants constants = new Constants(statics, handlers);
            monitor.endRun();
            return new Instance(
                    loader, handlers, constants, new BriefcaseCodec(handlers, loader, constants, context), budget);
        } catch (InvocationTargetException | ExceptionInInitializerError failure) {
            throw new IllegalArgumentException(subject + " failed to initialize: " + failure.getCause(), failure);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException(
                    subject + " must be public, with a public constructor without parameters", exception);
        }
    }

    private static void checkClass(String subject, Class<?> type) {
        if (!HandlerGroup.class.isAssignableFrom(type)) {
            throw new IllegalArgumentException(subject + " does not implement " + HandlerGroup.class.getName());
        }
        for (Class<?> declaring = type; declaring != null; declaring = declaring.getSuperclass()) {
            for (Field field : declaring.getDeclaredFields()) {
                if ((field.getModifiers() & (Modifier.FINAL | Modifier.TRANSIENT)) == 0 && !field.isSynthetic()) {
                    throw new IllegalArgumentException(subject + " has the non-final field '" + field.getName()
                            + "'; state belongs in the briefcase");
                }
            }
        }
    }
}
