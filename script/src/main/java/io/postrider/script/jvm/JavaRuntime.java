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
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One thread's runtime for Java groups. */
public final class JavaRuntime implements LanguageRuntime {
    private static final int MAX_FRAME_COUNT = 10;

    private final RecentCache<String, HandlerClassLoader> loadersByCodeHash;
    private final BiConsumer<String, byte[]> jarListener;
    private final JavaContext context;
    private final RunMonitor monitor;
    /** An entry lasts while a shard or a slot refers to its definition. */
    private final Map<GroupDefinition, Instance> instances = new WeakHashMap<>();

    private final RecentCache<HandlerClassLoader, Instance> instancesByLoader = new RecentCache<>(16);

    private record Instance(HandlerClassLoader loader, HandlerGroup<Object> handlers, BriefcaseCodec codec) {}

    private JavaRuntime(
            RecentCache<String, HandlerClassLoader> loadersByCodeHash,
            BiConsumer<String, byte[]> jarListener,
            Limits limits,
            RunContext runContext) {
        this.jarListener = jarListener;
        this.loadersByCodeHash = loadersByCodeHash;
        context = new JavaContext(runContext, limits);
        monitor = runContext.getMonitor();
    }

    /** Returns a factory of runtimes that share their loaded classes. {@code jarListener} gets the code hash and jar of each compiled source. */
    public static Function<RunContext, JavaRuntime> createFactory(
            Limits limits, BiConsumer<String, byte[]> jarListener) {
        RecentCache<String, HandlerClassLoader> loadersByCodeHash = new RecentCache<>(32);
        return runContext -> new JavaRuntime(loadersByCodeHash, jarListener, limits, runContext);
    }

    @Override
    public LiveGroup createGroup(String mailbox, GroupDefinition definition) {
        Instance instance = instances.get(definition);
        if (instance == null || instance.loader != instance.loader.getCurrent()) {
            HandlerClassLoader loader = loadersByCodeHash
                    .get(definition.codeHash(), () -> createLoader(definition))
                    .getCurrent();
            instance = instancesByLoader.get(loader, () -> instantiateGroup(loader, definition));
            instances.put(definition, instance);
        }
        return new JavaGroup(context, instance.handlers, instance.codec, mailbox, definition);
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

    private HandlerClassLoader createLoader(GroupDefinition definition) {
        GroupCode code = definition.code();
        byte[] jar = code.content();
        if (code.language() == GroupCode.Language.JAVA_SOURCE) {
            jar = SourceCompiler.compileSource(code.className(), new String(code.content(), StandardCharsets.UTF_8));
            jarListener.accept(definition.codeHash(), jar);
        }
        return new HandlerClassLoader(code.className(), jar);
    }

    @SuppressWarnings("unchecked")
    private Instance instantiateGroup(HandlerClassLoader loader, GroupDefinition definition) {
        String className = definition.code().className();
        String subject = "class '" + className + "' of group '" + definition.name() + "'";
        if (!loader.hasClass(className)) {
            throw new IllegalArgumentException(subject + " is not in the group's code");
        }
        try {
            Class<?> type = loader.loadClass(className);
            checkClass(subject, type);
            monitor.beginJavaRun();
            Constants statics = loader.getStatics();
            HandlerGroup<Object> handlers =
                    (HandlerGroup<Object>) type.getConstructor().newInstance();
            Constants constants = new Constants(statics, handlers);
            monitor.endRun();
            return new Instance(loader, handlers, new BriefcaseCodec(handlers, loader, constants, context));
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
                if (!Modifier.isFinal(field.getModifiers()) && !field.isSynthetic()) {
                    throw new IllegalArgumentException(subject + " has the non-final field '" + field.getName()
                            + "'; state belongs in the briefcase");
                }
            }
        }
    }
}
