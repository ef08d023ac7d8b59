package io.postrider.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Small, valid values whose references would exhaust the heap or the stack of a decoder. */
class ReferenceLimitsTest {
    private static final int BUFFER_BYTES = 500_000;
    private static final int REFERENCE_COUNT = 200;

    private final ByteWriter output = new ByteWriter();
    private final ValueWriter writer = new ValueWriter(output);

    @Test
    void viewsInACyclicValueCountAsCopies() {
        int bufferPosition = beginCyclicArrayWithBuffer();
        for (int index = 0; index < REFERENCE_COUNT; index++) {
            beginView();
            writer.writeReference(bufferPosition);
        }
        assertRefused(value -> new TreeDecoder(new ValueReader().reset(value), null).readValue(0));
    }

    @Test
    void nestedViewsCountAsCopies() {
        for (int index = 0; index < REFERENCE_COUNT; index++) {
            beginView();
        }
        writer.writeBytes(new byte[BUFFER_BYTES]);
        assertRefused(Values::decode);
        assertRefused(Values::decodeGraph);
        assertRefused(JsonValues::toJson);
    }

    @Test
    void jsonOfACyclicValueCannotRepeatABufferWithoutLimit() throws Exception {
        int bufferPosition = beginCyclicArrayWithBuffer();
        for (int index = 0; index < REFERENCE_COUNT; index++) {
            writer.writeReference(bufferPosition);
        }
        JsonNode nodes = JsonValues.toJson(output.toSlice()).get("$graph");
        assertThat(nodes).hasSize(2);
        assertThat(nodes.get(0).toString()).startsWith("[{\"$ref\":0},{\"$ref\":1},{\"$ref\":1},");
        assertThat(nodes.get(1).get("$bytes").binaryValue()).hasSize(BUFFER_BYTES);
    }

    @Test
    void chainOfReferencesCountsAsNestingInJson() {
        writeChain(Values.MAX_DEPTH - 1);
        assertThat(JsonValues.toJson(output.toSlice()).toString()).endsWith("[" + "]".repeat(Values.MAX_DEPTH));
        writeChain(Values.MAX_DEPTH);
        JsonNode nodes = JsonValues.toJson(output.toSlice()).get("$graph");
        assertThat(nodes).hasSize(Values.MAX_DEPTH + 1);
        assertThat(nodes.get(Values.MAX_DEPTH)).hasToString("[{\"$ref\":" + (Values.MAX_DEPTH - 1) + "}]");
    }

    @Test
    void onlyAGraphMayRepeatWithoutLimit() {
        writeChain(20_000);
        assertRefused(Values::decode);
        List<?> nodes = (List<?>) Values.decodeGraph(output.toSlice());
        assertThat(((List<?>) nodes.getLast()).getFirst() == nodes.get(19_998)).isTrue();
    }

    @Test
    void repetitionsInJsonShareTheirNodes() {
        writeChain(3);
        JsonNode json = JsonValues.toJson(output.toSlice());
        assertThat(json.at("/2/0")).isSameAs(json.at("/1"));
    }

    @Test
    void circularListOfPagesIsRefused() {
        Map<String, byte[]> pages = Map.of(
                "0", HexFormat.of().parseHex("1600000000010101001701"),
                "1", HexFormat.of().parseHex("16010000000000020b01"));
        assertThatThrownBy(() -> PagedBriefcase.joinPages(pages))
                .isInstanceOf(MalformedDataException.class)
                .hasMessage("briefcase links to page 1 twice");
    }

    /** Writes an array of arrays, each of which contains the previous one. */
    private void writeChain(int length) {
        writer.reset().beginArray(length);
        int previousPosition = output.getSize();
        writer.beginArray(0);
        for (int index = 1; index < length; index++) {
            int position = output.getSize();
            writer.beginArray(1).writeReference(previousPosition);
            previousPosition = position;
        }
    }

    /** Returns the position of the buffer. */
    private int beginCyclicArrayWithBuffer() {
        writer.beginArray(2 + REFERENCE_COUNT).writeReference(0);
        int position = output.getSize();
        writer.writeBytes(new byte[BUFFER_BYTES]);
        return position;
    }

    private void beginView() {
        output.writeByte(ValueTag.VIEW);
        output.writeByte(TypedArray.Type.UINT8.ordinal());
        output.writeVarInt(0);
        output.writeVarInt(BUFFER_BYTES);
    }

    private void assertRefused(Consumer<Slice> decoder) {
        Values.validate(output.toSlice(), 64);
        assertThatThrownBy(() -> decoder.accept(output.toSlice()))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageStartingWith("references expand");
    }
}
