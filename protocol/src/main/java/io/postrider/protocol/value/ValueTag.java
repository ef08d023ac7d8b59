package io.postrider.protocol.value;

/**
 * The first byte of an encoded value, in format version 1. Lengths and counts are unsigned LEB128, and fixed-width
 * numbers are little-endian.
 */
public final class ValueTag {
    public static final int NULL = 0;
    public static final int UNDEFINED = 1;
    public static final int FALSE = 2;
    public static final int TRUE = 3;
    public static final int INT32 = 4;
    public static final int FLOAT64 = 5;
    /** A length, then big-endian two's complement. */
    public static final int BIGINT = 6;
    /** A length, then one byte per character. */
    public static final int LATIN1 = 7;
    /** A length in bytes, then UTF-16 code units. Unpaired surrogates are valid, as in JavaScript. */
    public static final int UTF16 = 8;
    /** A length, then the content of a {@code Uint8Array}. */
    public static final int BYTES = 9;
    /** A float64 of milliseconds since the Unix epoch; NaN for an invalid date. */
    public static final int DATE = 10;
    /** A count, then the elements. */
    public static final int ARRAY = 11;
    /** A count, then the elements. */
    public static final int SET = 12;
    /** A count, then each key followed by its value. */
    public static final int MAP = 13;
    /** The length of the key block, the keys as encoded strings, then one value per key. */
    public static final int OBJECT = 14;
    /** An {@link #OBJECT} that has no prototype in JavaScript. */
    public static final int NULL_PROTOTYPE_OBJECT = 15;
    /** A missing element of a sparse array. Elsewhere it means {@link #UNDEFINED}. */
    public static final int HOLE = 16;
    /** The distance in bytes from this tag back to the tag of an object. In a cycle, that object has not ended. */
    public static final int REFERENCE = 17;
    /** A length, an annotation of that length, then a value. See {@link AnnotatedValue}. */
    public static final int ANNOTATED = 18;
    /** The ordinal of a {@link TypedArray.Type}, a length in bytes, then the content. */
    public static final int TYPED_ARRAY = 19;
    /** The ordinal of a {@link TypedArray.Type}, a byte offset, an element count, then the value whose buffer it shares. */
    public static final int VIEW = 20;
    /** The name of a built-in error type, a bit mask of the keys that are not enumerable, then as for {@link #OBJECT}. */
    public static final int ERROR = 21;
    /** Starts a page of a {@link PagedBriefcase}. It is not a value. */
    public static final int PAGE = 22;
    /** The id of an object's first page. Valid only in a page. */
    public static final int PAGE_REFERENCE = 23;
    /**
     * A length and an attribute of that length, which applies to the next value of a JavaScript briefcase: its integrity
     * level, its class, or the constant that it is. {@link ValueReader} skips it.
     */
    public static final int ATTRIBUTE = 24;
    /** An array, Set, Map, date or typed array of a briefcase, then an object with its named properties, which Java omits. */
    public static final int WITH_PROPERTIES = 25;
    /** The tags from this one to 255 are the integers 0 to 127. */
    public static final int SMALL_INTEGER = 128;

    private ValueTag() {}
}
