package io.postrider.transport;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.postrider.protocol.value.JsonValues;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stores records as JSON files that carry a format version and that only their owner can read. */
public final class JsonFiles {
    private static final String VERSION_FIELD = "formatVersion";
    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    private JsonFiles() {}

    public static <T> T readFile(Path path, Class<T> type) {
        try {
            JsonNode tree = MAPPER.readTree(Files.readAllBytes(path));
            if (tree.isMissingNode()) {
                throw new IllegalArgumentException(path + " is empty");
            }
            JsonNode version = tree instanceof ObjectNode object ? object.remove(VERSION_FIELD) : null;
            if (version == null || version.asInt() != FORMAT_VERSION) {
                throw new IllegalArgumentException(path + " has " + VERSION_FIELD + " " + version
                        + "; this release reads version " + FORMAT_VERSION);
            }
            return MAPPER.treeToValue(tree, type);
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException(path + " is invalid: " + describeError(exception), exception);
        } catch (IOException exception) {
            throw FileErrors.createReadError(path, exception);
        }
    }

    private static String describeError(JsonProcessingException exception) {
        Matcher property = Pattern.compile("creator property ('\\w+')").matcher(exception.getOriginalMessage());
        return property.find()
                ? "the field " + property.group(1) + " is missing or null"
                : JsonValues.describeSyntaxError(exception.getOriginalMessage());
    }

    /** Replaces the file atomically and durably. */
    public static void writeFile(Path path, Record value) {
        ObjectNode tree = MAPPER.createObjectNode().put(VERSION_FIELD, FORMAT_VERSION);
        tree.setAll(MAPPER.<ObjectNode>valueToTree(value));
        try {
            writeText(path, tree.toPrettyString() + "\n");
        } catch (IOException exception) {
            throw FileErrors.createWriteError(path, exception);
        }
    }

    /** Replaces the file atomically and durably. */
    public static void writeText(Path path, String text) throws IOException {
        Path directory = Files.createDirectories(
                Objects.requireNonNull(path.toAbsolutePath().getParent()));
        // A temporary file is created with mode 600.
        Path temporary = Files.createTempFile(directory, path.getFileName().toString(), ".tmp");
        try {
            Files.writeString(temporary, text, StandardOpenOption.SYNC);
            Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
