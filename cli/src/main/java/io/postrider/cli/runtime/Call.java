package io.postrider.cli.runtime;

import io.postrider.cli.io.ProgressBar;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** One invocation of a host function: its arguments and its access to the cluster. */
public final class Call {
    private final ControlRuntime runtime;
    private final String functionName;
    private final Value[] arguments;

    Call(ControlRuntime runtime, String functionName, Value[] arguments) {
        this.runtime = runtime;
        this.functionName = functionName;
        this.arguments = arguments;
    }

    public ControlRuntime getRuntime() {
        return runtime;
    }

    public ScriptBridge getBridge() {
        return runtime.getValues().getBridge();
    }

    public List<Value> getArguments() {
        return Arrays.asList(arguments);
    }

    /** Returns undefined for a missing argument. */
    public Value getValue(int index) {
        return index < arguments.length ? arguments[index] : runtime.getValues().getUndefined();
    }

    public String getString(int index, String parameterName) {
        return Arguments.readString(getValue(index), parameterName);
    }

    public String getName(int index, String parameterName) {
        return Arguments.readName(getValue(index), parameterName);
    }

    /** Returns whether the first argument is a collection of names or a glob. */
    public boolean hasBulkSelector() {
        return hasNameCollection() || getName(0, "selector").contains("*");
    }

    /** Reads the first argument as a selector. */
    public Selector getSelector() {
        return hasNameCollection()
                ? Selector.of(
                        Arguments.readList(getValue(0), "selector", name -> Arguments.readName(name, "mailbox name")))
                : Selector.of(getName(0, "selector"));
    }

    /** Reads an argument that may have {@code timeoutMs}, {@code allowEmpty} and {@code otherKeys}. */
    public Options getOptions(int index, String... otherKeys) {
        List<String> validKeys = new ArrayList<>(List.of(otherKeys));
        validKeys.addAll(List.of("timeoutMs", "allowEmpty"));
        return new Options(getValue(index), "options", validKeys);
    }

    /** Runs a client operation with the call options in {@code options}, and shows its progress. */
    public <T extends @Nullable Object> T runOperation(
            Options options, Function<ClusterClient, CompletableFuture<T>> operation) {
        return runOperation(options.getCallOptions(), operation);
    }

    public <T extends @Nullable Object> T runOperation(
            CallOptions options, Function<ClusterClient, CompletableFuture<T>> operation) {
        ProgressBar progressBar = new ProgressBar(runtime.getOutput(), functionName);
        CallOptions callOptions = options.withProgressListener(progressBar::setProgress);
        return progressBar.awaitResult(operation.apply(runtime.getClient().withOptions(callOptions)));
    }

    public <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
        return new ProgressBar(runtime.getOutput(), functionName).awaitResult(future);
    }

    private boolean hasNameCollection() {
        return getValue(0).hasIterator() && !getValue(0).isString();
    }
}
