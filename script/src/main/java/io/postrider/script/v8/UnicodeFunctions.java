package io.postrider.script.v8;

import io.postrider.script.worker.RecentCache;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IllformedLocaleException;
import java.util.List;
import java.util.Locale;
import org.graalvm.shadowed.com.ibm.icu.number.LocalizedNumberFormatter;
import org.graalvm.shadowed.com.ibm.icu.number.NumberFormatter;
import org.graalvm.shadowed.com.ibm.icu.text.Collator;
import org.graalvm.shadowed.com.ibm.icu.text.DateFormat;
import org.graalvm.shadowed.com.ibm.icu.text.DateTimePatternGenerator;
import org.graalvm.shadowed.com.ibm.icu.text.SimpleDateFormat;
import org.graalvm.shadowed.com.ibm.icu.util.Currency;
import org.graalvm.shadowed.com.ibm.icu.util.GregorianCalendar;
import org.graalvm.shadowed.com.ibm.icu.util.TimeZone;

/** What {@code binding/unicode.js} and {@code binding/locales.js} need, from the ICU library that scripts use. One thread uses it. */
final class UnicodeFunctions {
    private final RecentCache<String, Comparator<Object>> collators = new RecentCache<>(16);
    private final RecentCache<List<String>, DateFormat> dateFormats = new RecentCache<>(16);
    private final RecentCache<List<String>, LocalizedNumberFormatter> numberFormats = new RecentCache<>(16);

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
            case "listCases" -> CaseFolding.listCases(text.codePointAt(0));
            case "normalize" -> Normalizer.normalize(text, Normalizer.Form.valueOf(arguments.getFirst()));
            case "toUpperCase" -> text.toUpperCase(parseLocale(arguments.getFirst()));
            case "toLowerCase" -> text.toLowerCase(parseLocale(arguments.getFirst()));
            case "compare" -> Integer.toString(getCollator(arguments.get(1)).compare(text, arguments.getFirst()));
            case "getSortKey" ->
                new String(
                        ((Collator) getCollator(arguments.getFirst()))
                                .getCollationKey(text)
                                .toByteArray(),
                        StandardCharsets.ISO_8859_1);
            case "getCurrencyDigits" ->
                Integer.toString(Currency.getInstance(text).getDefaultFractionDigits());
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

    private Comparator<Object> getCollator(String tag) {
        return collators.get(tag, () -> createCollator(tag));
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

    private static TimeZone parseTimeZone(String zoneId) {
        String id = zoneId.startsWith("+") || zoneId.startsWith("-") ? "GMT" + zoneId : zoneId;
        if (TimeZone.getCanonicalID(id) != null) {
            return TimeZone.getTimeZone(id);
        }
        return TimeZone.getTimeZone(Arrays.stream(TimeZone.getAvailableIDs())
                .filter(id::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("timeZone is '" + zoneId + "'; expected an IANA time zone")));
    }

    /** {@code fields} is a skeleton, or a date style and a time style with a comma between them. */
    @SuppressWarnings("JavaUtilDate")
    private static DateFormat createDateFormat(String tag, String fields, String zoneId) {
        Locale locale = parseLocale(tag);
        String[] styles = fields.split(",", -1);
        DateFormat format = styles.length == 2
                ? DateFormat.getDateTimeInstance(Integer.parseInt(styles[0]), Integer.parseInt(styles[1]), locale)
                : new SimpleDateFormat(
                        DateTimePatternGenerator.getInstance(locale)
                                .getBestPattern(fields, DateTimePatternGenerator.MATCH_HOUR_FIELD_LENGTH),
                        locale);
        format.setTimeZone(parseTimeZone(zoneId));
        if (format.getCalendar() instanceof GregorianCalendar calendar) {
            calendar.setGregorianChange(new java.util.Date(Long.MIN_VALUE));
        }
        return format;
    }

    /** {@code arguments} has a language tag and a skeleton. */
    private String formatNumber(Number number, List<String> arguments) {
        return numberFormats
                .get(
                        arguments,
                        () -> NumberFormatter.forSkeleton(arguments.get(1)).locale(parseLocale(arguments.getFirst())))
                .format(number)
                .toString();
    }
}
