package io.postrider.protocol.codec;

import java.lang.reflect.RecordComponent;

/** Resolves the {@link Field} numbers of a record. */
public final class FieldNumbers {
    private static final int MAX_NUMBER = 62;

    private FieldNumbers() {}

    /** Returns the number of each component of {@code type}, in declaration order. */
    public static int[] listNumbers(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        int[] numbers = new int[components.length];
        int minNumber = 0;
        for (int index = 0; index < components.length; index++) {
            Field field = components[index].getAnnotation(Field.class);
            int number = field == null ? minNumber : field.value();
            if (number < minNumber || number > MAX_NUMBER) {
                throw new IllegalArgumentException(type.getName() + "." + components[index].getName()
                        + " has field number " + number + "; expected " + minNumber + " to " + MAX_NUMBER);
            }
            numbers[index] = number;
            minNumber = number + 1;
        }
        return numbers;
    }
}
