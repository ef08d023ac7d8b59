package io.postrider.script.effect;

import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.ValueType;
import io.postrider.protocol.value.Values;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts group values to {@link GroupSpec}.
 *
 * <p>A group value is a plain object, so it can travel in params, constants and messages. It has {@code name} and
 * {@code source}, or for Java {@code className} and either {@code source} or {@code jar}. It may also have
 * {@code handlerMask}, {@code origin} and the attach options.
 */
public final class GroupArguments {
    private GroupArguments() {}

    /** Reads one entry or an array of them. The options of an entry take precedence over {@code options}. */
    public static List<GroupSpec> readGroups(Argument groups, Argument options) {
        return listEntries(groups).stream()
                .map(entry -> readEntry(entry.withName("entry"), options))
                .toList();
    }

    /** Refuses an unknown key in a group value that is its own entry. Stored handlers may pass such values, so only scripts check. */
    public static void checkGroupKeys(Argument groups) {
        listEntries(groups).stream()
                .filter(entry -> entry.getType() == ValueType.OBJECT
                        && !entry.getProperty("group").isDefined())
                .forEach(entry -> entry.withName("group")
                        .checkKeys(
                                "name",
                                "source",
                                "className",
                                "jar",
                                "handlerMask",
                                "origin",
                                "params",
                                "onError",
                                "timeoutMs",
                                "maxLagMs"));
    }

    private static List<Argument> listEntries(Argument groups) {
        return groups.getType() != ValueType.ARRAY || isPair(groups) ? List.of(groups) : groups.listElements();
    }

    /** An entry is a group value, {@code {group, ...options}} or {@code [group, options]}. */
    private static GroupSpec readEntry(Argument entry, Argument defaults) {
        if (isPair(entry)) {
            return readGroup(
                    entry.getElement(0, "group"),
                    entry.getElement(1, "options").checkKeys("params", "onError", "timeoutMs", "maxLagMs"),
                    defaults);
        }
        return entry.getType() == ValueType.OBJECT && entry.getProperty("group").isDefined()
                ? readGroup(
                        entry.getProperty("group").withName("group"),
                        entry.checkKeys("group", "params", "onError", "timeoutMs", "maxLagMs"),
                        defaults)
                : readGroup(entry.withName("group"), entry, defaults);
    }

    private static boolean isPair(Argument value) {
        if (value.getType() != ValueType.ARRAY || value.listElements().size() != 2) {
            return false;
        }
        Argument second = value.getElement(1, "options");
        return second.getType() == ValueType.OBJECT
                && !second.getProperty("name").isDefined()
                && !second.getProperty("group").isDefined();
    }

    private static GroupSpec readGroup(Argument group, Argument options, Argument defaults) {
        if (group.getType() != ValueType.OBJECT) {
            throw group.createTypeError("a result of defineGroup, or {name, source}");
        }
        Function<String, Argument> findOption = key ->
                options.getProperty(key).orElse(defaults.getProperty(key)).withName(key);
        Argument params = findOption.apply("params");
        return new GroupSpec(
                group.getProperty("name").requireString(),
                readCode(group),
                params.isDefined() ? params.bytes().copyBytes() : null,
                readErrorPolicy(findOption.apply("onError")),
                readLimitMs(findOption.apply("timeoutMs")),
                true,
                readLimitMs(findOption.apply("maxLagMs")));
    }

    /** Returns 0 if the option is absent. */
    private static int readLimitMs(Argument option) {
        long limitMs = option.isDefined() ? option.requireDuration() : 0;
        if (option.isDefined() && (limitMs == 0 || limitMs > Integer.MAX_VALUE)) {
            throw option.createTypeError("1 to " + Integer.MAX_VALUE);
        }
        return (int) limitMs;
    }

    private static GroupCode readCode(Argument group) {
        int handlerMask = Values.decode(group.getProperty("handlerMask").bytes()) instanceof Number mask
                ? mask.intValue()
                : Handler.ALL_MASK;
        Argument jar = group.getProperty("jar");
        Argument className = group.getProperty("className");
        if (jar.isDefined()) {
            return new GroupCode(
                    GroupCode.Language.JAVA_JAR,
                    jar.openReader(ValueType.BYTES, "a Uint8Array").readBytes(),
                    className.requireString(),
                    handlerMask);
        }
        byte[] source = group.getProperty("source").requireString().getBytes(StandardCharsets.UTF_8);
        return className.isDefined()
                ? new GroupCode(GroupCode.Language.JAVA_SOURCE, source, className.requireString(), handlerMask)
                : new GroupCode(
                        GroupCode.Language.JAVASCRIPT,
                        source,
                        "",
                        handlerMask,
                        Objects.requireNonNullElse(group.getProperty("origin").findString(), ""));
    }

    private static GroupSpec.@Nullable ErrorPolicy readErrorPolicy(Argument onError) {
        return switch (onError.findString()) {
            case null -> null;
            case "suspend" -> GroupSpec.ErrorPolicy.SUSPEND;
            case "deadLetter" -> GroupSpec.ErrorPolicy.DEAD_LETTER;
            default -> throw onError.createTypeError("'suspend' or 'deadLetter'");
        };
    }
}
