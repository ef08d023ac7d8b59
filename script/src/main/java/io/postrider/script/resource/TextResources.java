package io.postrider.script.resource;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Reads the scripts and other text files that ship on the class path. */
public final class TextResources {
    private TextResources() {}

    /** Returns the UTF-8 resource at the absolute {@code path}, with LF line endings. */
    public static String readText(String path) {
        try (InputStream input = Objects.requireNonNull(TextResources.class.getResourceAsStream(path), path)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8).replace("\r\n", "\n");
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the resource " + path, exception);
        }
    }
}
