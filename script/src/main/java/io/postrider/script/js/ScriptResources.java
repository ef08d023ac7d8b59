package io.postrider.script.js;

import com.oracle.truffle.api.source.Source;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The JavaScript files of this package. */
final class ScriptResources {
    private ScriptResources() {}

    static Source loadSource(String name) {
        return Source.newBuilder("js", readText(name), name).build();
    }

    static String readText(String name) {
        try (InputStream stream = Objects.requireNonNull(ScriptResources.class.getResourceAsStream(name), name)) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8);

        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read resource " + name, exception);
        }
    }
}
