package io.postrider.bench.shapes;

import io.postrider.bench.device.DeviceModel;
import io.postrider.bench.load.LoadChannel;
import io.postrider.bench.mailbox.Digests;
import io.postrider.protocol.value.Values;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The encoded variable part of a message body, with the digest that {@code shape.js} computes from it. */
public record Payload(byte[] encoded, int digest) {
    /** The JavaScript form of a payload. */
    public enum Kind {
        BYTES,
        ASCII_TEXT,
        UNICODE_TEXT,
        NUMBERS,
        OBJECT,
        RECORDS
    }

    /** Returns a random payload whose encoding has about {@code byteCount} bytes. */
    static Payload drawPayload(Kind kind, int byteCount, SplittableRandom random) {
        Object value = switch (kind) {
            case BYTES -> drawBytes(byteCount, random);
            case ASCII_TEXT -> drawText(byteCount, 'a', random);
            case UNICODE_TEXT -> drawText(byteCount / 2, 0x4e00, random);
            case NUMBERS ->
                Stream.generate(() -> drawReading(random))
                        .limit(Math.ceilDiv(byteCount, 9))
                        .toList();
            case OBJECT -> drawObject(Math.ceilDiv(byteCount, 18), random);
            case RECORDS ->
                Stream.generate(() -> drawRecord(random))
                        .limit(Math.ceilDiv(byteCount, 60))
                        .toList();
        };
        return new Payload(Values.encode(value), digestValue(value));
    }

    private static byte[] drawBytes(int length, SplittableRandom random) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static String drawText(int length, int firstCodePoint, SplittableRandom random) {
        return new String(
                random.ints(length, firstCodePoint, firstCodePoint + 26).toArray(), 0, length);
    }

    private static double drawReading(SplittableRandom random) {
        return (double) random.nextInt(1 << 20) / DeviceModel.STEPS_PER_DEGREE;
    }

    private static Map<String, Object> drawObject(int keyCount, SplittableRandom random) {
        Map<String, Object> object = new LinkedHashMap<>();
        for (int index = 0; index < keyCount; index++) {
            object.put("probe" + index, drawReading(random));
        }
        return object;
    }

    private static Map<String, Object> drawRecord(SplittableRandom random) {
        return new TreeMap<>(Map.of("name", drawText(8, 'a', random), "limits", drawObject(2, random)));
    }

    private static int digestValue(Object value) {
        return switch (value) {
            case Double number -> Digests.digestNumber(number);
            case String text -> Digests.digestText(text);
            case byte[] bytes -> Digests.digestBytes(bytes, 0, bytes.length);
            case List<?> list ->
                list.stream().mapToInt(Payload::digestValue).reduce(list.size(), LoadChannel::extendDigest);
            case Map<?, ?> object ->
                object.entrySet().stream()
                        .mapToInt(entry -> digestValue(entry.getKey()) + digestValue(entry.getValue()))
                        .reduce(0, LoadChannel::extendDigest);
            default -> throw new IllegalArgumentException("a payload cannot hold " + value.getClass());
        };
    }
}
