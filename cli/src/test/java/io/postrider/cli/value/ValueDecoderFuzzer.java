package io.postrider.cli.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.module.ModuleFileSystem;
import io.postrider.cli.module.ModuleLoader;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.ObjectView;
import io.postrider.protocol.value.Values;
import java.util.Arrays;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.io.IOAccess;

/**
 * A Jazzer target: the validator, the Java decoder and the JavaScript decoder accept the same input, and refuse the rest
 * with {@link MalformedDataException} only. journal/design/value-format.md has the command.
 */
public final class ValueDecoderFuzzer {
    static final Context CONTEXT = Context.newBuilder("js")
            .allowIO(IOAccess.newBuilder()
                    .fileSystem(new ModuleFileSystem(new ModuleLoader()))
                    .build())
            .allowHostAccess(ScriptCodec.HOST_ACCESS)
            .option("engine.WarnInterpreterOnly", "false")
            .build();
    static final ScriptCodec CODEC = new ScriptCodec(CONTEXT, Limits.DEFAULT);

    private ValueDecoderFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) {
        Slice value = Slice.of(input);
        boolean isValid = findError(() -> Values.validate(value, Values.MAX_DEPTH)) == null;
        assertThat(findError(() -> CODEC.decode(value)) == null)
                .as(() -> "console decoder accepts " + Arrays.toString(input))
                .isEqualTo(isValid);
        assertThat(findError(() -> CODEC.decodeInJavaScript(value)) == null)
                .as("JavaScript decoder accepts")
                .isEqualTo(isValid);
        String error = findError(() -> JsonValues.toJson(value));
        if (error == null || !error.startsWith("references expand")) {
            assertThat(error == null).as("Java decoder accepts").isEqualTo(isValid);
        }
        findError(() -> new ObjectView().reset(input));
    }

    private static String findError(Runnable decoder) {
        try {
            decoder.run();
            return null;
        } catch (MalformedDataException exception) {
            return exception.getMessage();
        }
    }
}
