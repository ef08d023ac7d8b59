package io.postrider.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [null,false,true]                  | 0b03000203
            127                                | ff
            -1                                 | 04ffffffff
            0.5                                | 05000000000000e03f
            {"$number":"NaN"}                  | 05000000000000f87f
            {"$bigint":"256"}                  | 06020100
            {"é":"€"}                          | 0e030701e90802ac20
            {"$bytes":"AQI="}                  | 09020102
            {"$date":"1970-01-01T00:00:00Z"}   | 0a0000000000000000
            {"$set":[1]}                       | 0c0181
            {"$map":[[1,2]]}                   | 0d018182
            {"$object":{"$set":1}}             | 0e0607042473657481
            {"$set":[{},{}]}                   | 0c020e000e00
            {"$map":[[[],1],[[],2]]}           | 0d020b00810b0082
            {"$Int16Array":[-2,1]}             | 130504feff0100
            {"$Float32Array":[0.5]}            | 130a040000003f
            {"$error":{"name":"URIError","message":""}} | 1507085552494572726f72010907076d6573736167650700
            [{"$set":[{"$ref":0},{"$ref":1}]}] | 0b010c0211041104
            {"$ref":"#"}                       | 0e06070424726566070123
            """)
    void formatVersion1IsStable(String json, String hex) {
        assertThat(HexFormat.of().formatHex(JsonValues.parseJson(json))).isEqualTo(hex);
        assertThat(JsonValues.toJson(parseHex(hex)).toString()).isEqualTo(json);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "12",
                "0400",
                "8080",
                "0601",
                "080100",
                "0bffffffff0f",
                "0e018080",
                "0b011101",
                "130b0100",
                "1402000209010a",
                "1402000080",
                "190b0000",
                "0b02801101"
            })
    void malformedValuesAreRefused(String hex) {
        assertThatThrownBy(() -> Values.decode(parseHex(hex))).isInstanceOf(MalformedDataException.class);
        assertThatThrownBy(() -> Values.validate(parseHex(hex), 64)).isInstanceOf(MalformedDataException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{} {}",
                "{\"$bytes\":1}",
                "{\"$date\":\"today\"}",
                "{\"$map\":[[1]]}",
                "{\"$bigint\":\"x\"}",
                "{\"$ref\":0}",
                "{\"$Int8Array\":[128]}"
            })
    void invalidJsonIsRefused(String json) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> JsonValues.parseJson(json))
                .withMessageStartingWith("invalid");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "é", "?", "€", "\ud83d\ude00", "\ud800"})
    void longStringKeepsEveryCharacter(String suffix) {
        String text = "a".repeat(5000) + suffix;
        assertThat(Values.decode(Values.encode(text))).isEqualTo(text);
    }

    @Test
    void integersKeepEveryDigit() {
        assertThat(Values.decode(JsonValues.parseJson("[1.0, 9007199254740991, 9007199254740993]")))
                .isEqualTo(List.of(1, 9007199254740991L, new BigInteger("9007199254740993")));
    }

    @Test
    void bareNonFiniteNumbersAreAccepted() {
        assertThat(Values.decode(JsonValues.parseJson("[NaN, -Infinity]")))
                .isEqualTo(List.of(Double.NaN, Double.NEGATIVE_INFINITY));
    }

    @Test
    void cyclesAndEqualKeysSurviveJavaCollections() {
        for (String hex : List.of("0b010c0211041104", "0c020e000e00", "0d020b00810b0082")) {
            assertThat(HexFormat.of().formatHex(Values.encode(Values.decode(parseHex(hex)))))
                    .isEqualTo(hex);
        }
    }

    @Test
    void viewsAndAttributesDecodeAsTheirContent() {
        Slice value = parseHex("180201030b020903010203140201021109");
        Values.validate(value, 1);
        assertThat(JsonValues.toJson(value).toString()).isEqualTo("[{\"$bytes\":\"AQID\"},{\"$bytes\":\"AgM=\"}]");
    }

    @Test
    void nestingLimitIsExact() {
        Slice value = parseHex("0b01".repeat(65) + "00");
        Values.validate(value, 65);
        assertThatThrownBy(() -> Values.validate(value, 64)).hasMessageContaining("65; maxNestingDepth is 64");
    }

    @Test
    void referencesCannotExpandExponentially() {
        // Each array holds the previous array and a reference to it.
        String hex = "0b00";
        for (int level = 0; level < 30; level++) {
            hex = "0b02" + hex + "11" + HexFormat.of().toHexDigits((byte) (hex.length() / 2));
        }
        Slice value = parseHex(hex);
        assertThatThrownBy(() -> Values.decode(value)).hasMessageContaining("references expand");
        assertThat(JsonValues.toJson(value).get("$graph")).hasSize(31);
        JsonNode graph = JsonValues.toJson(value);
        assertThat(JsonValues.toJson(Slice.of(JsonValues.fromJson(graph)))).isEqualTo(graph);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"$bytes\": \"%s\"}", "{\"$Int8Array\": [%s]}"})
    void graphFormEncodesASharedBinaryNodeOnce(String template) {
        String node = template.formatted(template.contains("bytes") ? "AAAA".repeat(1000) : "0,".repeat(2999) + "0");

        byte[] value = JsonValues.parseJson(
                "{\"$graph\": [[" + "{\"$ref\": 1},".repeat(99) + "{\"$ref\": 1}], " + node + "]}");

        assertThat(value).hasSizeLessThan(4000);
        assertThat(JsonValues.toJson(Slice.of(value))).hasSize(100);
    }

    @Test
    void graphFormHasForwardReferencesToAllKindsOfNodes() {
        byte[] value = JsonValues.parseJson("""
                {"$graph": [[{"$ref": 1}, {"$ref": 2}, {"$ref": 3}], {"$map": [[1, {"$ref": 2}]]}, {"$bytes": "AQI="}, {"$set": [2]}]}""");

        assertThat(JsonValues.toJson(Slice.of(value)))
                .hasToString("[{\"$map\":[[1,{\"$bytes\":\"AQI=\"}]]},{\"$bytes\":\"AQI=\"},{\"$set\":[2]}]");
        for (String nodes : List.of("[]", "[1]", "[[{\"$ref\": 1}]]", "[[], {\"$ref\": 0}]")) {
            assertThatThrownBy(() -> JsonValues.parseJson("{\"$graph\": " + nodes + "}"))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void patchBecomesOneValueWithItsReferences() {
        BriefcaseChange patch = new BriefcaseChange.Patch(
                true,
                List.of(
                        new BriefcaseChange.KeyChange("count", Values.encode(1)),
                        new BriefcaseChange.KeyChange(
                                "pair", parseHex("0b020b01851103").array())));
        assertThat(JsonValues.toJson(Slice.of(Values.encodeBriefcase(patch))).toString())
                .isEqualTo("{\"count\":1,\"pair\":[[5],[5]]}");
    }

    @Test
    void viewReadsFieldsInAnyOrder() {
        ObjectView view = new ObjectView()
                .reset(JsonValues.parseJson("{\"kind\":\"probe\",\"tags\":[{\"a\":1}],\"celsius\":91.5}"));
        assertThat(view.getDouble("celsius")).isEqualTo(91.5);
        assertThat(view.getString("kind")).isEqualTo("probe");
        assertThat(view.hasField("tags")).isTrue();
        assertThat(view.hasField("volts")).isFalse();
        assertThatThrownBy(() -> view.getInt("celsius")).hasMessage("expected an int32, found 91.5");
        assertThatThrownBy(() -> view.getInt("volts")).hasMessage("object has no field 'volts'");
    }

    private static Slice parseHex(String hex) {
        return Slice.of(HexFormat.of().parseHex(hex));
    }
}
