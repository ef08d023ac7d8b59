package io.postrider.bench.device;

/** The sites from {@code first} to {@code last}, inclusive. */
public record SiteRange(int first, int last) {
    public SiteRange {
        if (first < 0 || last < first) {
            throw new IllegalArgumentException("site range " + first + "-" + last + " is empty or negative");
        }
    }

    public static SiteRange ofCount(int siteCount) {
        return new SiteRange(0, siteCount - 1);
    }

    /** Parses {@code FIRST-LAST} or a single index. */
    public static SiteRange parseRange(String text) {
        String[] bounds = text.split("-", 2);
        return new SiteRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]));
    }

    public boolean containsSite(int siteIndex) {
        return siteIndex >= first && siteIndex <= last;
    }

    @Override
    public String toString() {
        return first == last ? String.valueOf(first) : first + "-" + last;
    }
}
