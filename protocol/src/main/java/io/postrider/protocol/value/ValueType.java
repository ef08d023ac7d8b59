package io.postrider.protocol.value;

import io.postrider.protocol.codec.MalformedDataException;

/** The types that message bodies, params and briefcases hold. JavaScript's {@code undefined} is {@code NULL}. */
public enum ValueType {
    NULL,
    BOOLEAN,
    NUMBER,
    BIGINT,
    STRING,
    BYTES,
    DATE,
    ARRAY,
    SET,
    MAP,
    OBJECT,
    TYPED_ARRAY,
    ERROR,
    /** A second occurrence of an object in a JavaScript briefcase or a cyclic value. */
    REFERENCE,
    /** See {@link ValueTag#WITH_PROPERTIES}. */
    WITH_PROPERTIES;

    static ValueType fromTag(int tag) {
        return switch (tag) {
            case ValueTag.NULL, ValueTag.UNDEFINED, ValueTag.HOLE -> NULL;
            case ValueTag.FALSE, ValueTag.TRUE -> BOOLEAN;
            case ValueTag.INT32, ValueTag.FLOAT64 -> NUMBER;
            case ValueTag.BIGINT -> BIGINT;
            case ValueTag.LATIN1, ValueTag.UTF16 -> STRING;
            case ValueTag.BYTES -> BYTES;
            case ValueTag.DATE -> DATE;
            case ValueTag.ARRAY -> ARRAY;
            case ValueTag.SET -> SET;
            case ValueTag.MAP -> MAP;
            case ValueTag.OBJECT, ValueTag.NULL_PROTOTYPE_OBJECT -> OBJECT;
            case ValueTag.TYPED_ARRAY, ValueTag.VIEW -> TYPED_ARRAY;
            case ValueTag.ERROR -> ERROR;
            case ValueTag.WITH_PROPERTIES -> WITH_PROPERTIES;
            case ValueTag.REFERENCE -> REFERENCE;
            default -> {
                if (tag < ValueTag.SMALL_INTEGER) {
                    throw new MalformedDataException("unknown value tag " + tag);
                }
                yield NUMBER;
            }
        };
    }

    /** Returns whether a value of this type can be the target of a reference. */
    boolean hasIdentity() {
        return compareTo(BYTES) >= 0 && compareTo(REFERENCE) < 0;
    }
}
