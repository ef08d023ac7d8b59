package io.postrider.protocol.client;

import java.util.List;

/** A set of mailboxes, given by names and by globs in which {@code *} matches any characters. */
public record Selector(List<String> patterns) {
    public Selector {
        patterns = List.copyOf(patterns);
    }

    public static Selector of(String nameOrGlob) {
        return new Selector(List.of(nameOrGlob));
    }

    public static Selector of(List<String> names) {
        return new Selector(names);
    }

    public static boolean isGlob(String pattern) {
        return pattern.indexOf('*') >= 0;
    }
}
