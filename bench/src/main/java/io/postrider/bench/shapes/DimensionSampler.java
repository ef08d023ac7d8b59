package io.postrider.bench.shapes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Draws the named dimensions of a shape. Each takes one random number, so an override does not change the others' numbers. */
final class DimensionSampler {
    private final SplittableRandom random;
    private final Map<String, String> unusedOverrides;
    private final List<String> names = new ArrayList<>();

    DimensionSampler(long seed, Map<String, String> overrides) {
        random = new SplittableRandom(seed);
        unusedOverrides = new TreeMap<>(overrides);
    }

    int drawSize(String name, int min, int max) {
        return drawSize(name, min, max, max);
    }

    /** Draws log-uniformly from {@code min} to {@code max}, inclusive. Only an override can exceed {@code limit}. */
    int drawSize(String name, int min, int max, int limit) {
        int shift = min == 0 ? 1 : 0;
        double ratio = (Math.clamp(limit, min, max) + shift + 1.0) / (min + shift);
        int drawn = (int) ((min + shift) * StrictMath.pow(ratio, random.nextDouble())) - shift;
        String text = takeOverride(name, drawn);
        if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < min || Integer.parseInt(text) > max) {
            throw new IllegalArgumentException("%s is '%s'; expected %d to %d".formatted(name, text, min, max));
        }
        return Integer.parseInt(text);
    }

    <T> T drawValue(String name, List<T> values) {
        String text = takeOverride(name, values.get((int) (random.nextDouble() * values.size())));
        return values.stream()
                .filter(value -> value.toString().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("%s is '%s'; expected one of %s".formatted(name, text, values)));
    }

    void requireOverridesUsed() {
        if (!unusedOverrides.isEmpty()) {
            throw new IllegalArgumentException(
                    "unknown dimensions " + unusedOverrides.keySet() + "; expected any of " + names);
        }
    }

    private String takeOverride(String name, Object drawn) {
        names.add(name);
        return Objects.requireNonNullElse(unusedOverrides.remove(name), drawn.toString());
    }
}
