package io.postrider.script.v8;

import io.postrider.script.worker.RecentCache;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.text.Normalizer;
import java.util.Comparator;
import java.util.IllformedLocaleException;
import java.util.List;
import java.util.Locale;
import org.graalvm.shadowed.com.ibm.icu.number.NumberFormatter;
import org.graalvm.shadowed.com.ibm.icu.number.Precision;
import org.graalvm.shadowed.com.ibm.icu.text.Collator;
import org.graalvm.shadowed.com.ibm.icu.text.DateFormat;
import org.graalvm.shadowed.com.ibm.icu.util.GregorianCalendar;
import org.graalvm.shadowed.com.ibm.icu.util.TimeZone;

/** What {@code binding/unicode.js} and {@code binding/locales.js} need, from the ICU library that scripts use. One thread uses it. */
final class UnicodeFunctions {
    private final RecentCache<String, Comparator<Object>> collators = new RecentCache<>(16);
    private final RecentCache<List<String>, DateFormat> dateFormats = new RecentCache<>(16);

    /** Returns {@code +} and the result, or {@code -} and the reason why an argument is invalid. */
    String callFunction(String name, List<String> arguments) {
        try {
            return "+".concat(computeResult(name, arguments.getFirst(), arguments.subList(1, arguments.size())));
        } catch (IllegalArgumentException | IllformedLocaleException exception) {
            return "-" + exception.getMessage();
        }
    }

    private String computeResult(String name, String text, List<String> arguments) {
        return switch (name) {
            case "expandSource" -> UnicodeProperties.expandSource(text);
            case "expandPattern" -> UnicodeProperties.expandPattern(text, arguments.getFirst());
            case "normalize" -> Normalizer.normalize(text, Normalizer.Form.valueOf(arguments.getFirst()));
            case "toUpperCase" -> text.toUpperCase(parseLocale(arguments.getFirst()));
            case "toLowerCase" -> text.toLowerCase(parseLocale(arguments.getFirst()));
            case "compare" ->
                Integer.toString(collators
                        .get(arguments.get(1), () -> createCollator(arguments.get(1)))
                        .compare(text, arguments.getFirst()));
            case "formatDate" ->
                dateFormats
                        .get(arguments, () -> createDateFormat(arguments.get(0), arguments.get(1), arguments.get(2)))
                        .format(Long.valueOf(text));
            case "formatBigInt" -> formatNumber(new BigInteger(text), arguments);
            default -> formatNumber(Double.valueOf(text), arguments);
        };
    }

    private static Locale parseLocale(String tag) {
        return new Locale.Builder().setLanguageTag(tag).build();
    }

    /** An empty {@code tag} selects the order of storage format 1. */
    private static Comparator<Object> createCollator(String tag) {
        if (tag.isEmpty()) {
            java.text.Collator collator = java.text.Collator.getInstance(Locale.US);
            collator.setDecomposition(java.text.Collator.FULL_DECOMPOSITION);
            return collator;
        }
        Collator collator = Collator.getInstance(parseLocale(tag));
        collator.setDecomposition(Collator.CANONICAL_DECOMPOSITION);
        return collator;
    }

    @SuppressWarnings("JavaUtilDate")
    private static DateFormat createDateFormat(String tag, String skeleton, String zoneId) {
        if (TimeZone.getCanonicalID(zoneId) == null) {
            throw new IllegalArgumentException("timeZone is '" + zoneId + "'; expected an IANA time zone");
        }
        DateFormat format = DateFormat.getInstanceForSkeleton(skeleton, parseLocale(tag));
        format.setTimeZone(TimeZone.getTimeZone(zoneId));
        if (format.getCalendar() instanceof GregorianCalendar calendar) {
            calendar.setGregorianChange(new java.util.Date(Long.MIN_VALUE));
        }
        return format;
    }

    /** The arguments are a language tag, and the minimum and maximum count of fraction digits. */
    private static String formatNumber(Number number, List<String> arguments) {
        return NumberFormatter.withLocale(parseLocale(arguments.getFirst()))
                .precision(Precision.minMaxFraction(
                        Integer.parseInt(arguments.get(1)), Integer.parseInt(arguments.get(2))))
                .roundingMode(RoundingMode.HALF_UP)
                .format(number)
                .toString();
    }
}
