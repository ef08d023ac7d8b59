package io.postrider.cli.runtime;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ParameterException;

/** A JavaScript object whose methods are implemented by the host. Their exceptions become JavaScript errors. */
public final class Namespace {
    /** The {@code parameterCount} of a function that takes any number of arguments. */
    public static final int VARIADIC = Integer.MAX_VALUE;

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

    /** Defines a method whose result is converted by {@link ScriptValues#convertTree}. It refuses surplus arguments. */
    public void defineFunction(String name, int parameterCount, Function<Call, @Nullable Object> implementation) {
        ScriptValues values = runtime.getValues();
        object.putMember(name, values.createFunction(name, arguments -> {
            try {
                return values.convertTree(
                        implementation.apply(new Call(runtime, name, checkArguments(arguments, parameterCount))));
            } catch (PolyglotException | ParameterException exception) {
                throw exception;
            } catch (RuntimeException exception) {
                throw values.createError(name, exception).throwException();
            }
        }));
    }

    /** Defines a method that returns undefined. */
    public void defineProcedure(String name, int parameterCount, Consumer<Call> implementation) {
        defineFunction(name, parameterCount, call -> {
            implementation.accept(call);
            return runtime.getValues().getUndefined();
        });
    }

    /** Returns the arguments that the implementation gets. An argument after {@code parameterCount} must be undefined. */
    private Value[] checkArguments(Value[] arguments, int parameterCount) {
        if (parameterCount != VARIADIC && isArrayCallback(arguments)) {
            return Arrays.copyOf(arguments, 1);
        }
        for (int index = parameterCount; index < arguments.length; index++) {
            if (!arguments[index].equals(runtime.getValues().getUndefined())) {
                throw new IllegalArgumentException("expected at most " + parameterCount + " arguments, but argument "
                        + (index + 1) + " is " + Arguments.describeValue(arguments[index]));
            }
        }
        return arguments;
    }

    /** {@code names.map(describeMailbox)} passes an index and the array after each element. */
    private static boolean isArrayCallback(Value[] arguments) {
        return arguments.length == 3 && arguments[1].fitsInInt() && arguments[2].hasArrayElements();
    }
}
