package io.postrider.cli.module;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.postrider.cli.io.TextFiles;
import io.postrider.transport.FileErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the file of an import or {@code require} specifier, by the rules of Node.js. */
final class ModuleResolver {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Pattern PACKAGE_SPECIFIER = Pattern.compile("((?:@[^/]+/)?[^/]+)(.*)");
    private static final List<String> SUFFIXES = List.of("", ".js", ".mjs", ".cjs", ".json", "/index.js");

    private ModuleResolver() {}

    /** Returns a real path, or null. {@code condition} is {@code import} or {@code require}. */
    static @Nullable Path findModule(String specifier, Path directory, String condition) {
        if (specifier.startsWith(".") || specifier.startsWith("/")) {
            return findFile(directory.resolve(specifier));
        }
        if (specifier.startsWith("file:")) {
            return findFile(Path.of(URI.create(specifier)));
        }
        Matcher parts = PACKAGE_SPECIFIER.matcher(specifier);
        for (Path ancestor = directory; ancestor != null && parts.matches(); ancestor = ancestor.getParent()) {
            if (specifier.startsWith("#") && Files.exists(ancestor.resolve("package.json"))) {
                String target = findTarget(readManifest(ancestor).path("imports"), specifier, condition);
                return target == null || target.startsWith("#") ? null : findModule(target, ancestor, condition);
            }
            Path root = ancestor.resolve("node_modules").resolve(parts.group(1));
            if (Files.isDirectory(root)) {
                JsonNode exports = readManifest(root).path("exports");
                String subpath = "." + parts.group(2);
                String target = exports.isMissingNode() ? subpath : findTarget(exports, subpath, condition);
                return target == null ? null : findFile(root.resolve(target));
            }
        }
        return null;
    }

    static String describeMissingModule(String specifier, Path importer) {
        String advice = specifier.startsWith(".") || specifier.startsWith("/")
                ? ""
                : "; packages must be in a node_modules directory, and the modules of Node.js are not available";
        return "cannot find module '" + specifier + "' from " + importer + advice;
    }

    private static @Nullable String findTarget(JsonNode mapping, String subpath, String condition) {
        if (mapping.has(subpath) || subpath.equals(".")) {
            return selectCondition(mapping.has(subpath) ? mapping.path(subpath) : mapping, condition);
        }
        String target = null;
        int longestPrefix = -1;
        for (Map.Entry<String, JsonNode> entry : mapping.properties()) {
            String[] parts = entry.getKey().split("\\*", -1);
            if (parts.length == 2
                    && parts[0].length() > longestPrefix
                    && subpath.startsWith(parts[0])
                    && subpath.substring(parts[0].length()).endsWith(parts[1])) {
                longestPrefix = parts[0].length();
                String pattern = selectCondition(entry.getValue(), condition);
                String match = subpath.substring(longestPrefix, subpath.length() - parts[1].length());
                target = pattern == null ? null : pattern.replace("*", match);
            }
        }
        return target;
    }

    /** A build for browsers or for Node.js may need their globals, so it is the last resort. */
    private static @Nullable String selectCondition(JsonNode target, String condition) {
        return Stream.of("default", "browser", "node")
                .flatMap(platform -> listTargets(target, List.of(condition, platform, "default")))
                .findFirst()
                .orElse(null);
    }

    private static Stream<String> listTargets(JsonNode target, List<String> conditions) {
        Stream<JsonNode> alternatives = target.isArray()
                ? target.valueStream()
                : target.propertyStream()
                        .filter(entry -> conditions.contains(entry.getKey()))
                        .map(Map.Entry::getValue);
        return target.isTextual()
                ? Stream.of(target.asText())
                : alternatives.flatMap(alternative -> listTargets(alternative, conditions));
    }

    private static @Nullable Path findFile(Path path) {
        Optional<Path> file = Stream.of(
                        path.resolve(readManifest(path).path("main").asText()), path)
                .flatMap(base -> SUFFIXES.stream().map(suffix -> Path.of(base + suffix)))
                .filter(Files::isRegularFile)
                .findFirst();
        try {
            return file.isEmpty() ? null : file.get().toRealPath();
        } catch (IOException exception) {
            throw FileErrors.createReadError(path, exception);
        }
    }

    static JsonNode readManifest(Path directory) {
        Path file = directory.resolve("package.json");
        try {
            return Files.exists(file) ? MAPPER.readTree(TextFiles.readText(file)) : MAPPER.missingNode();
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(file + " is not valid JSON: " + exception.getOriginalMessage(), exception);
        }
    }
}
