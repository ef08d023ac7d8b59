package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.ValueMap;
import io.postrider.protocol.value.Values;
import io.postrider.script.js.ScriptBridge;
import io.postrider.script.worker.LimitExceededException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Source;
import org.graalvm.polyglot.Value;
import org.junit.jupiter.api.Test;

class ScriptBridgeTest {
    private static final Context CONTEXT = Context.newBuilder("js")
            .option("engine.WarnInterpreterOnly", "false")
            .build();
    private static final ScriptBridge BRIDGE = new ScriptBridge(CONTEXT, Limits.DEFAULT);
    private static final String DEFINITION = """
            ({
              constants: [undefined, -0, NaN, 5n, 'a"\\n\\u2028', Uint8Array.of(1), new Map([[1, new Set([2])]]), new Date(3), { 'a b': null }],
              pattern: /a\\/b/i,
              helpers: { double: function (value) { return 2 * value; }, renamed: ({ original() { return 1; } }).original },
              createBriefcase() { return [this.constants, this.pattern.test('A/b'), this.helpers.double(this.helpers.renamed())]; },
              onMessage: (message) => {
                // The next line fails.
                message.body.missing.field;
              },
            })""";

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
        assertThat(BRIDGE.encode(BRIDGE.decode(Slice.of(encoded)))).isEqualTo(encoded);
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
    void encodesAnElementThatDefinePropertyCreated() {
        Value array = evaluate("Object.defineProperty([1, 2], 1, { value: 7, writable: false })");
        assertThat(BRIDGE.encode(array)).isEqualTo(Values.encode(List.of(1, 7)));
        assertThatThrownBy(() -> BRIDGE.encode(evaluate("Object.defineProperty([1], 0, { get: () => 7 })")))
                .hasMessageContaining("[0]: it is an accessor property");
    }

    @Test
    void decodedValuesAreOrdinaryJavaScriptValues() {
        Value values = BRIDGE.decodeAll(List.of(
                Slice.of(Values.encode(Map.of("é", List.of(1, 2.5)))), Slice.of(Values.encode("€"))));
        assertThat(evaluate("(values) => { values[0].é.push('x'); return JSON.stringify(values); }")
                        .execute(values)
                        .asString())
                .isEqualTo("[{\"é\":[1,2.5,\"x\"]},\"€\"]");
    }

    @Test
    void limitsApplyAtTheirExactValues() {
        assertThat(BRIDGE.encode(evaluate("new Uint8Array((4 << 20) - 5)"))).hasSize(4 << 20);
        assertThatThrownBy(() -> BRIDGE.encode(evaluate("new Uint8Array((4 << 20) - 4)")))
                .isInstanceOf(LimitExceededException.class);
        assertThat(BRIDGE.encode(evaluate("[".repeat(64) + "]".repeat(64)))).hasSize(128);
        assertThatThrownBy(() -> BRIDGE.encode(evaluate("[".repeat(65) + "]".repeat(65))))
                .isInstanceOf(LimitExceededException.class);
    }

    @Test
    void shippedDefinitionKeepsItsMembersAndLines() {
        GroupCode code = BRIDGE.defineGroup("check", evaluate("\n\n" + DEFINITION));
        assertThat(code.handlerMask()).isEqualTo(Handler.ATTACH.getMask() | Handler.MESSAGE.getMask());
        try (TestGroup group = new TestGroup(Fixtures.defineGroup(code, Map.of(), 10_000))) {
            assertThat(Values.encode(group.getBriefcase()))
                    .isEqualTo(
                            Values.encode(Values.decode(BRIDGE.encode(evaluate(DEFINITION + ".createBriefcase()")))));
            assertThat(((TaskResult.Failed) group.handle(1)).stack()).isEqualTo("    at onMessage (campaign.js:10)");
        }
    }

    @Test
    void shiftedLinesAndCarriageReturnsDoNotChangeTheCode() {
        GroupCode first = BRIDGE.defineGroup("check", evaluate(DEFINITION));
        GroupCode second = BRIDGE.defineGroup("check", evaluate(("\n" + DEFINITION).replace("\n", "\r\n")));
        assertThat(second.computeHash()).isEqualTo(first.computeHash());
        assertThat(BRIDGE.encode(BRIDGE.createGroupValue("check", second)))
                .isEqualTo(BRIDGE.encode(BRIDGE.createGroupValue("check", first)));
        assertThat(BRIDGE.readGroups(
                        BRIDGE.createGroupValue("check", second), evaluate("({ params: 1, allowEmpty: true })")))
                .usingRecursiveComparison()
                .isEqualTo(List.of(new GroupSpec("check", second, Values.encode(1), null, 0)));
    }

    @Test
    void refusalsNameTheUsersFileAndLine() {
        assertThatThrownBy(() ->
                        BRIDGE.defineGroup("check", evaluate("var limit = 1;\n({ onMessage() {\n return limit; } })")))
                .hasMessageStartingWith("group 'check' at campaign.js:3: free variable 'limit'");
        assertThatThrownBy(() -> BRIDGE.defineGroup("check", evaluate("({\n async onMessage() {} })")))
                .hasMessageContaining("campaign.js:2: function 'onMessage' is async");
        assertThatThrownBy(() -> BRIDGE.defineGroup("check", evaluate("({\n *onMessage() {} })")))
                .hasMessageContaining("campaign.js:2: handler 'onMessage' is a generator");
        assertThatThrownBy(() -> BRIDGE.defineController(evaluate("({\n allowMoves: () => true })")))
                .hasMessageStartingWith("controller at campaign.js:2: unknown hook 'allowMoves'");
        assertThatThrownBy(() -> BRIDGE.defineGroup("check", evaluate("({ helpers: [Math.abs] })")))
                .hasMessageContaining("definition.helpers[0] is a built-in or bound function");
    }

    private static Value evaluate(String text) {
        return CONTEXT.eval(Source.newBuilder("js", text, "campaign.js").buildLiteral());
    }
}
