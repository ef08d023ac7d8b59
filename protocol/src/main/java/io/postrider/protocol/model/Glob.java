package io.postrider.protocol.model;

/** A pattern in which {@code *} matches any characters. Matching never backtracks. */
public final class Glob {
    private final String[] literals;

    public Glob(String pattern) {
        literals = pattern.split("\\*", -1);
    }

    /** Returns the text with which every match starts. */
    public String getPrefix() {
        return literals[0];
    }

    /** Returns whether some name matches both patterns. */
    public boolean overlapsGlob(Glob other) {
        if (literals.length == 1 || other.literals.length == 1) {
            return literals.length == 1 ? other.matchesName(getPrefix()) : matchesName(other.getPrefix());
        }
        String suffix = literals[literals.length - 1];
        String otherSuffix = other.literals[other.literals.length - 1];
        return (getPrefix().startsWith(other.getPrefix()) || other.getPrefix().startsWith(getPrefix()))
                && (suffix.endsWith(otherSuffix) || otherSuffix.endsWith(suffix));
    }

    public boolean matchesName(String name) {
        if (literals.length == 1) {
            return name.equals(literals[0]);
        }
        String suffix = literals[literals.length - 1];
        if (!name.startsWith(literals[0]) || !name.endsWith(suffix)) {
            return false;
        }
        int position = literals[0].length();
        for (int index = 1; index < literals.length - 1; index++) {
            int start = name.indexOf(literals[index], position);
            if (start < 0) {
                return false;
            }
            position = start + literals[index].length();
        }
        return position <= name.length() - suffix.length();
    }
}
