package io.postrider.bench.command;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a flag whose value must be 1 or more. */
final class PositiveInteger implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
        return parseInteger(text, 1);
    }

    /** Parses a flag whose value must be 0 or more. */
    static final class OrZero implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return parseInteger(text, 0);
        }
    }

    private static int parseInteger(String text, int minimum) {
        if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < minimum) {
            throw new TypeConversionException("'" + text + "' is not an integer from " + minimum + " to 999999999");
        }
        return Integer.parseInt(text);
    }
}
