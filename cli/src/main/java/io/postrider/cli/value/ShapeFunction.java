package io.postrider.cli.value;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.postrider.protocol.value.ObjectShape;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** A generated function that reads or creates an object with frequent keys in one call of the polyglot API. */
final class ShapeFunction {
    /** Parsing the function costs about as much as converting this many objects without it. */
    private static final int USES_BEFORE_COMPILATION = 256;

    final ObjectShape shape;

    private int useCount;
    private @Nullable Value function;

    ShapeFunction(ObjectShape shape) {
        this.shape = shape;
    }

    @Nullable
    Value findFunction() {
        return function;
    }

    void countUse(Function<ShapeFunction, Value> compiler) {
        if (++useCount == USES_BEFORE_COMPILATION) {
            function = compiler.apply(this);
        }
    }

    /** Repeats {@code format} for each key. Its arguments are the index and the key as a string literal. */
    String formatKeys(String format) {
        return IntStream.range(0, shape.getKeyCount())
                .mapToObj(index -> format.formatted(
                        index,
                        '"' + String.valueOf(JsonStringEncoder.getInstance().quoteAsString(shape.getKey(index))) + '"'))
                .collect(Collectors.joining());
    }
}
