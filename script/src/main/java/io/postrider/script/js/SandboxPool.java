package io.postrider.script.js;

import com.oracle.truffle.api.Truffle;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.lang.JavaScriptLanguage;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import io.postrider.protocol.model.Limits;
import io.postrider.script.worker.LanguageRuntime;
import io.postrider.script.worker.RecentCache;
import io.postrider.script.worker.RunContext;
import java.util.ArrayDeque;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Engine;
import org.graalvm.polyglot.HostAccess;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The GraalJS engine of a process, which shares compiled code among its contexts, and the contexts that are not in use. */
public final class SandboxPool implements AutoCloseable {
    static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() >= 4;
    /**
     * Calls and loop iterations after which a function is compiled. Starting the compiler costs seconds of CPU time and
     * saves about a microsecond per run, so a small node waits longer. See journal/handler-speed.md.
     */
    static final int COMPILATION_THRESHOLD =
            Integer.getInteger("postrider.compilationThreshold", HAS_SPARE_CORES ? 50_000 : 1_000_000);

    private static final Logger LOGGER = LoggerFactory.getLogger(SandboxPool.class);
    private static final int MAX_IDLE_CONTEXTS = 4;
    /** Read-only {@code Uint8Array} constants are backed by host buffers. No member of a host object is accessible. */
    private static final HostAccess HOST_ACCESS =
            HostAccess.newBuilder().allowBufferAccess(true).build();

    private final Limits limits;
    private final ArrayDeque<Context> idleContexts = new ArrayDeque<>();
    /** Keeps the code of recently used definitions compiled while no slot refers to them. */
    private final RecentCache<String, DefinitionSource> sources = new RecentCache<>(64);

    private @Nullable Shared shared;
    private boolean closed;

    /** What exists once per engine. Objects of one shape and functions of one call target keep shared code monomorphic. */
    record Shared(Engine engine, HostFunctions hostFunctions, Shape contextShape) {}

    /** Does not start the engine; the first {@link #openRuntime} does. */
    public SandboxPool(Limits limits) {
        this.limits = limits;
    }

    /** Returns a runtime whose context stays entered on the calling thread until the runtime is closed. */
    public LanguageRuntime.WithControllers openRuntime(RunContext runContext) {
        Shared state = getShared();
        Context context;
        synchronized (idleContexts) {
            context = idleContexts.poll();
        }
        if (context == null) {
            context = createContext(state.engine);
        }
        context.enter();
        return new Sandbox(this, context, runContext);
    }

    @Override
    public void close() {
        synchronized (idleContexts) {
            closed = true;
            idleContexts.forEach(Context::close);
            idleContexts.clear();
        }
    }

    Limits getLimits() {
        return limits;
    }

    RecentCache<String, DefinitionSource> getSources() {
        return sources;
    }

    void releaseContext(Context context) {
        synchronized (idleContexts) {
            if (!closed && idleContexts.size() < MAX_IDLE_CONTEXTS) {
                idleContexts.push(context);
                return;
            }
        }
        context.close();
    }

    synchronized Shared getShared() {
        if (shared == null) {
            Engine engine = createEngine();
            Context context = createContext(engine);
            JSContext language = JavaScriptLanguage.getJSContext(context);
            context.enter();
            try {
                shared = new Shared(
                        engine,
                        new HostFunctions(language),
                        language.makeEmptyShapeWithPrototypeInObject(JSOrdinary.BARE_INSTANCE));
            } finally {
                context.leave();
            }

            releaseContext(context);
        }
        return shared;
    }

    private static Engine createEngine() {
        // One allocation must not be able to take most of the heap before the watchdog's next tick.
        long maxAllocationLength = Math.min(Runtime.getRuntime().maxMemory() / 8, 1 << 29);
        Engine.Builder builder = Engine.newBuilder("js")
                .allowExperimentalOptions(true)
                .option("engine.WarnInterpreterOnly", "false")
                .option("js.allow-eval", "false")
                .option("js.intl-402", "false")
                .option("js.regexp-static-result", "false")
                .option("js.text-encoding", "true")
                // A mailbox must see the same dates and formats on every machine.
                .option("js.timezone", "UTC")
                .option("js.locale", "en-US")
                // A lazy substring in a briefcase would retain the whole string that it came from.
                .option("js.string-lazy-substrings", "false")
                .option("js.string-length-limit", Long.toString(maxAllocationLength))
                .option("js.max-typed-array-length", Long.toString(maxAllocationLength));
        if (!Truffle.getRuntime().getName().equals("Interpreted")) {
            builder.option("engine.MultiTier", "false")
                    .option("engine.DynamicCompilationThresholds", "false")
                    .option("engine.SingleTierCompilationThreshold", Integer.toString(COMPILATION_THRESHOLD))
                    .option("engine.CompilerThreads", HAS_SPARE_CORES ? "2" : "1");
        } else {
            LOGGER.warn("the Graal compiler is not available, so JavaScript handlers are interpreted and run slower");
        }
        return builder.build();
    }

    private static Context createContext(Engine engine) {
        Context context = Context.newBuilder("js")
                .engine(engine)
                .allowHostAccess(HOST_ACCESS)
                .build();
        JSRealm realm = JavaScriptLanguage.getJSRealm(context);
        context.enter();
        try {
            GlobalFreezer.restrictGlobals(realm);
        } finally {
            context.leave();
        }
        return context;
    }
}
