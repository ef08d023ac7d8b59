package io.postrider.cli.io;

import io.postrider.script.resource.TextResources;
import io.postrider.transport.FileErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** Reads and writes users' UTF-8 files. Each failure is an {@link UncheckedIOException} that names the path. */
public final class TextFiles {
    private TextFiles() {}

    /** Returns the text without a byte order mark and with LF line endings. */
    public static String readText(Path path) {
        try {
            return removeByteOrderMark(Files.readString(path)).replaceAll("\r\n?", "\n");
        } catch (CharacterCodingException exception) {
            throw new UncheckedIOException(path + " is not valid UTF-8; save it with that encoding", exception);
        } catch (IOException exception) {
            throw FileErrors.createReadError(path, exception);
        }
    }

    /** Writes the text, after creating the parent directories. */
    public static void writeText(Path path, String text, OpenOption... options) {
        try {
            Path parent = path.getParent();
            if (parent != null) {
                Files.createDirectories(parent);
            }
            Files.writeString(path, text, options);
        } catch (IOException exception) {
            throw FileErrors.createWriteError(path, exception);
        }
    }

    /** Reads a resource whose name is relative to the package {@code io.postrider.cli}. */
    public static String readResource(String name) {
        return TextResources.readText("/io/postrider/cli/" + name);
    }

    static String removeByteOrderMark(String text) {
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
    }
}
