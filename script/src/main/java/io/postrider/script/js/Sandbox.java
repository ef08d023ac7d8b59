package io.postrider.script.js;

import com.oracle.truffle.api.ThreadLocalAction;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.lang.JavaScriptLanguage;
import com.oracle.truffle.js.runtime.GraalJSException;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.UserScriptException;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.FailureText;
import io.postrider.script.worker.LanguageRuntime;
import io.postrider.script.worker.LiveGroup;
import io.postrider.script.worker.RecentCache;
import io.postrider.script.worker.RunContext;
import io.postrider.script.worker.RunMonitor;
import io.postrider.script.worker.RunStoppedError;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.WeakHashMap;
import org.graalvm.polyglot.Context;
import org.jspecify.annotations.Nullable;

/** One thread's JavaScript context, with its codecs and the definitions that it has evaluated. */
final class Sandbox implements LanguageRuntime.WithControllers {
    final JSRealm realm;
    final RunContext runContext;
    final Limits limits;
    final HostFunctions hostFunctions;
    final StringCache strings = new StringCache();
    final JsDecoder decoder;
    final JsEncoder briefcaseEncoder;
    final MessageFactory messages;

    private final SandboxPool pool;
    private final Context context;
    private final ValueFreezer freezer;
    private final Shape contextShape;
    /** An entry lasts while a shard or a slot refers to its definition. */
    private final Map<GroupDefinition, Binding> bindings = new WeakHashMap<>();

    private final RecentCache<String, Instance> groupsByCodeHash = new RecentCache<>(16);
    private final RecentCache<String, Instance> controllersBySource = new RecentCache<>(64);

    private ContextObject contextObject;

    /** The frozen handlers and params of a {@link GroupDefinition}. {@code source} keeps their code in the engine. */
    record Binding(DefinitionSource source, MessageDispatcher dispatcher, HandlerTable handlers, Object params) {}

    private record Instance(DefinitionSource source, JSObject definition, HandlerTable handlers) {}

    /** Takes over {@code context}, which the calling thread has entered. */
    Sandbox(SandboxPool pool, Context context, RunContext runContext) {
        this.pool = pool;
        this.context = context;
        this.runContext = runContext;
        realm = JavaScriptLanguage.getCurrentJSRealm();
        limits = pool.getLimits();
        hostFunctions = pool.getShared().hostFunctions();
        decoder = new JsDecoder(realm, strings, limits.maxNestingDepth());
        briefcaseEncoder = new JsEncoder(realm, limits, JsEncoder.Mode.BRIEFCASE);
        messages = new MessageFactory(realm, decoder);
        freezer = new ValueFreezer(realm);
        contextObject = createContextObject();
        contextShape = contextObject.getShape();
        Thread[] threads = {Thread.currentThread()};
        runContext.getMonitor().setSafepointTrigger(() -> {
            var _ = realm.getEnv().submitThreadLocal(threads, new StopAction(runContext.getMonitor()));
        });
    }

    @Override
    public LiveGroup createGroup(String mailbox, GroupDefinition definition) {
        return new JsGroup(this, bindings.computeIfAbsent(definition, this::createBinding), mailbox, definition);
    }

    @Override
    public String formatStack(Throwable failure, GroupDefinition definition) {
        return JsStackTraces.formatStack(failure, SourceMap.ofGroup(definition));
    }

    @Override
    public @Nullable String callController(ControllerEvaluator.Call call) {
        SourceMap sourceMap = new SourceMap("controller", "");
        try {
            JSObject controller = controllersBySource.get(
                            call.source(),
                            () -> instantiateDefinition(
                                    new DefinitionSource(DefinitionKind.CONTROLLER, call.source(), sourceMap),
                                    sourceMap))
                    .definition;
            Object[] arguments = {decoder.decode(Values.encode(call.request()))};
            runContext.getMonitor().beginJavaScriptRun();
            Object result =
                    JSObject.get(controller, Strings.fromJavaString(call.hook())) instanceof JSFunctionObject hook
                            ? JSFunction.call(hook, controller, arguments)
                            : true;
            runContext.getMonitor().endRun();
            if (result instanceof TruffleString reason && !reason.isEmpty()) {
                return FailureText.truncate(reason.toString());
            }
            return result.equals(true) ? null : call.hook() + " returned " + JsValues.describeValue(result);
        } catch (GraalJSException exception) {
            throw new IllegalArgumentException(
                    exception.getMessage() + "\n" + JsStackTraces.formatStack(exception, sourceMap), exception);
        }
    }

    @Override
    public void close() {
        runContext.getMonitor().setSafepointTrigger(() -> {});
        context.leave();
        pool.releaseContext(context);
    }

    /** Returns {@code ctx} for a run of {@code group}. */
    ContextObject bindContext(JsGroup group) {
        if (contextObject.getShape() != contextShape) {
            // An earlier run made ctx.briefcase read-only, for example with Object.freeze.
            contextObject = createContextObject();
        }
        contextObject.setGroup(group);
        return contextObject;
    }

    private ContextObject createContextObject() {
        ContextObject object = new ContextObject(pool.getShared().contextShape(), realm, runContext);
        new EffectMethods(realm, limits, object).defineMethods(hostFunctions, runContext.getEffects());
        object.preventExtensions(true);
        return object;
    }

    private Binding createBinding(GroupDefinition definition) {
        Instance instance = groupsByCodeHash.get(definition.codeHash(), () -> {
            SourceMap sourceMap = SourceMap.ofGroup(definition);
            DefinitionSource source = pool.getSources()
                    .get(
                            definition.codeHash(),
                            () -> new DefinitionSource(
                                    DefinitionKind.GROUP,
                                    new String(definition.code().content(), StandardCharsets.UTF_8),
                                    sourceMap));
            return instantiateDefinition(source, sourceMap);
        });
        Object params = freezer.freezeValue("params", decoder.decode(LiveGroup.getParams(definition)));
        return new Binding(
                instance.source, instance.source.getDispatcher(realm.getContext()), instance.handlers, params);
    }

    private Instance instantiateDefinition(DefinitionSource source, SourceMap sourceMap) {
        runContext.getMonitor().beginJavaScriptRun();
        JSObject definition = source.evaluate(realm, sourceMap);
        freezer.freezeValue(sourceMap.subject() + ": definition", definition);
        Instance instance = new Instance(source, definition, new HandlerTable(definition));
        runContext.getMonitor().endRun();
        return instance;
    }

    /** Runs on the script's thread at its next safepoint. */
    private static final class StopAction extends ThreadLocalAction {
        private final RunMonitor monitor;

        StopAction(RunMonitor monitor) {
            super(true, false);
            this.monitor = monitor;
        }

        @Override
        protected void perform(ThreadLocalAction.Access access) {
            try {
                monitor.waitWhilePaused();
                monitor.checkStop();
            } catch (RunStoppedError error) {
                error.initCause(
                        UserScriptException.createCapture("", access.getLocation(), JsStackTraces.MAX_FRAME_COUNT));
                throw error;
            }
        }
    }
}
