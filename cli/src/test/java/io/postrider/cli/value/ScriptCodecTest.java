package io.postrider.cli.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.ValueMap;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.LimitExceededException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.graalvm.polyglot.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptCodecTest {
    private static final ScriptCodec CODEC = ValueDecoderFuzzer.CODEC;

    @Provide
    Arbitrary<Object> generateValues() {
        Arbitrary<String> strings = Arbitraries.oneOf(
                Arbitraries.strings().withCharRange('\0', '\377').ofMaxLength(200),
                Arbitraries.strings().withCharRange('\0', '\uffff').ofMaxLength(5));
        Arbitrary<Object> keys = Arbitraries.oneOf(strings, Arbitraries.integers(), Arbitraries.bigIntegers());
        Arbitrary<Object> scalars = Arbitraries.oneOf(
                keys,
                Arbitraries.of(true, false),
                Arbitraries.just(null),
                Arbitraries.longs(),
                Arbitraries.longs().map(Double::longBitsToDouble),
                Arbitraries.of(-0.0, Double.NaN, Double.NEGATIVE_INFINITY),
                Arbitraries.bytes().array(byte[].class).ofMaxSize(20),
                Arbitraries.integers().map(Instant::ofEpochMilli));
        return Arbitraries.recursive(
                        () -> scalars,
                        elements -> Arbitraries.oneOf(
                                scalars,
                                elements.list().ofMaxSize(4),
                                keys.set().ofMaxSize(4),
                                // JavaScript reorders keys that are array indexes.
                                Arbitraries.maps(strings.map(key -> "k" + key), elements)
                                        .ofMaxSize(4),
                                Arbitraries.maps(Arbitraries.of("a", "b", "c"), elements)
                                        .ofMaxSize(3),
                                Arbitraries.maps(keys, elements).ofMaxSize(4).map(ValueMap::new)),
                        3)
                .withoutEdgeCases();
    }

    @Property(tries = 2000, seed = "1")
    void codecsProduceTheSameBytes(@ForAll("generateValues") Object value) {
        byte[] encoded = Values.encode(value);
        assertThat(CODEC.encode("value", CODEC.decode(Slice.of(encoded)))).isEqualTo(encoded);
        assertThat(CODEC.encodeInJavaScript("value", CODEC.decodeInJavaScript(Slice.of(encoded))))
                .isEqualTo(encoded);
        assertThat(Values.encode(Values.decode(encoded))).isEqualTo(encoded);
        assertThat(JsonValues.parseJson(JsonValues.toJson(Slice.of(encoded)).toString()))
                .isEqualTo(encoded);
    }

    @Property(tries = 3000, seed = "1")
    void decodersAgreeOnCorruptInput(@ForAll("generateValues") Object value, @ForAll long seed) {
        byte[] encoded = Values.encode(value);
        SplittableRandom random = new SplittableRandom(seed);
        encoded[random.nextInt(encoded.length)] = (byte) random.nextInt(random.nextBoolean() ? 20 : 256);
        ValueDecoderFuzzer.fuzzerTestOneInput(encoded);
    }

    @Test
    void decodersAgreeOnNullPropertiesAndOnAViewOutOfRange() {
        ValueDecoderFuzzer.fuzzerTestOneInput(HexFormat.of().parseHex("190b0000"));
        ValueDecoderFuzzer.fuzzerTestOneInput(HexFormat.of().parseHex("140002dc40090102"));
    }

    @Test
    void encodesAnElementThatDefinePropertyCreated() {
        Value array = evaluate("Object.defineProperty([1, 2], 1, { value: 7, writable: false })");
        assertThat(CODEC.encode("value", array)).isEqualTo(Values.encode(List.of(1, 7)));
        assertThat(CODEC.encode("value", evaluate("Object.defineProperty([1], 0, { get: () => 7 })")))
                .isEqualTo(Values.encode(List.of(7)));
    }

    @Test
    void decodedValuesAreOrdinaryJavaScriptValues() {
        Value values = CODEC.decodeAll(List.of(
                Slice.of(Values.encode(Map.of("é", List.of(1, 2.5)))), Slice.of(Values.encode("€"))));
        assertThat(evaluate("(values) => { values[0].é.push('x'); return JSON.stringify(values); }")
                        .execute(values)
                        .asString())
                .isEqualTo("[{\"é\":[1,2.5,\"x\"]},\"€\"]");
    }

    @Test
    void limitsApplyAtTheirExactValues() {
        assertThat(CODEC.encode("value", evaluate("new Uint8Array((4 << 20) - 5)")))
                .hasSize(4 << 20);
        assertThatThrownBy(() -> CODEC.encode("value", evaluate("new Uint8Array((4 << 20) - 4)")))
                .isInstanceOf(LimitExceededException.class);
        assertThat(CODEC.encode("value", evaluate("[".repeat(64) + "]".repeat(64))))
                .hasSize(128);
        assertThatThrownBy(() -> CODEC.encode("value", evaluate("[".repeat(65) + "]".repeat(65))))
                .isInstanceOf(LimitExceededException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[undefined, null, 1n, , Infinity]",
                "({ a: undefined, ['__proto__']: new Set([1]), b: { __proto__: null } })",
                "Array.from({ length: 100 }, (_, index) => (index - 50) / -2)",
                "[...Array(100).keys(), '1']",
                "Object.defineProperty({ b: 1, 2: 0, [Symbol()]: 3 }, 'hidden', { value: 4 })",
                "[Uint8Array.of(1, 2, 3).subarray(1), Float64Array.of(0.5), new RangeError('text'), new Date(NaN)]",
                "new Map([[[1], [new Map([[new Set(), new Date(1)]])]]])",
                "((list) => (list.push({ list }), list))([])",
                "[[7], [], new Set([3]), 2n ** 40n, 2 ** 40, new Map([[0.5, -0], [NaN, 1], [1n, 2], [null, 3]])]",
                "[Int16Array.of(1, 2).subarray(1), new ArrayBuffer(3), new DataView(new ArrayBuffer(4), 1), new Float32Array()]",
                "Array.from({ length: 300 }, (_, index) => ({ '\"\\\\\\n\\u2028\\ud800}': index, 1: 2, '': 3, toString: 4 }))",
                "Array.from({ length: 300 }, () => ({ ['__proto__']: {} }))",
                "Array(1e6).fill(1)",
                "[{ b: 1, a: 2 }, { a: 1 }, { a: 1, b: 2, c: 3 }, { __proto__: null, a: 1, b: 2 }].flatMap((other) => [...Array(300).fill({ a: 1n, b: 2 }), other])",
            })
    void resultsEqualThoseOfTheHandlerCodec(String expression) {
        Value value = evaluate(expression);
        byte[] expected = CODEC.encodeInJavaScript("value", value);
        assertThat(CODEC.encode("value", value)).isEqualTo(expected);
        assertThat(CODEC.encodeInJavaScript("value", CODEC.decode(Slice.of(expected))))
                .isEqualTo(expected);
    }

    private static Value evaluate(String text) {
        return ValueDecoderFuzzer.CONTEXT.eval("js", text);
    }
}
