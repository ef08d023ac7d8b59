package io.postrider.cli.runtime;

import java.util.function.Consumer;
import java.util.function.Function;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ParameterException;

/** A JavaScript object whose methods are implemented by the host. Their exceptions become JavaScript errors. */
public final class Namespace {
    private final ControlRuntime runtime;
    private final Value object;

    public Namespace(ControlRuntime runtime) {
        this(runtime, runtime.getValues().createObject());
    }

    Namespace(ControlRuntime runtime, Value object) {
        this.runtime = runtime;
        this.object = object;
    }

    public Value getObject() {
        return object;
    }

    /** Defines a method whose result is converted by {@link ScriptValues#convertTree}. */
    public void defineFunction(String name, Function<Call, @Nullable Object> implementation) {
        ScriptValues values = runtime.getValues();
        object.putMember(name, values.createFunction(name, arguments -> {
            try {
                return values.convertTree(implementation.apply(new Call(runtime, name, arguments)));
            } catch (PolyglotException | ParameterException exception) {
                throw exception;
            } catch (RuntimeException exception) {
                throw values.createError(name, exception).throwException();
            }
        }));
    }

    /** Defines a method that returns undefined. */
    public void defineProcedure(String name, Consumer<Call> implementation) {
        defineFunction(name, call -> {
            implementation.accept(call);
            return runtime.getValues().getUndefined();
        });
    }
}
