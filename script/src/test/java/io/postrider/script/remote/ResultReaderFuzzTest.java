package io.postrider.script.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.script.v8.WorkerProtocol.BriefcaseForm;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Also a Jazzer target: a worker's results are consistent with the batch, or are refused as a whole. */
public class ResultReaderFuzzTest {
    private static final int TASK_COUNT = 3;
    private static final int RUN_COUNT = 2;
    private static final GroupDefinition DEFINITION = new GroupDefinition(
            "group",
            "hash",
            new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[0], "", -1),
            null,
            GroupSpec.ErrorPolicy.SUSPEND,
            1);

    public static void fuzzerTestOneInput(byte[] input) {
        List<TaskResult> results = readResults(input);
        assertThat(results).allMatch(result -> result.completedCount() >= 0 && result.completedCount() <= RUN_COUNT);
        assertThat(results).map(TaskResult::taskIndex).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            05010200, 2, a second valid result
            ff,       0, an unknown item
            05030200, 0, an unknown task
            05000200, 0, a second result of one task
            05010300, 0, more runs than the task has
            05010209, 0, an unknown briefcase form
            0501,     0, a truncated result
            050102010100000081, 2, a whole briefcase
            05010201020000000b01, 0, a briefcase that lacks an element
            050102010100000012, 0, a briefcase with an unknown tag
            05010201020000001701, 0, a whole briefcase with a page reference
            0501020201000b160000000000010200008101, 2, a valid page
            0501020201000b160000000000020200008101, 0, a page that lacks an entry
            0501020201000b160100000000010200008101, 0, a complete briefcase without its next page
            0501020201000d1600000000010101020000170101, 0, a complete briefcase without a referenced page
            0501020302000d16000000000101010200001701010001, 0, a change that deletes a referenced page
            """)
    void malformedResultDiscardsTheWholeFrame(String hex, int expectedCount, String description) {
        assertThat(readResults(HexFormat.of().parseHex("05000200" + hex)))
                .as(description)
                .hasSize(expectedCount);
    }

    /** The result commits page 0, whose only byte is no page header. */
    @Test
    void corruptPageDiscardsTheWholeFrame() {
        assertThat(readResults(
                        HexFormat.of().parseHex("0500020%d0100017f01".formatted(BriefcaseForm.ALL_PAGES.ordinal()))))
                .isEmpty();
    }

    /** The slot was loaded without a briefcase, so it has no page 1. */
    @Test
    void changeThatRefersToAnUnknownPageDiscardsTheWholeFrame() {
        assertThat(readResults(HexFormat.of().parseHex("0500020301000d1600000000010101020000170101")))
                .isEmpty();
    }

    /** An earlier result has committed page 0, which refers to page 1. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            0301000d1600000000010101020000170101,   1, a change that refers to an earlier page
            0302000b1600000000000102000081010001,  1, a deletion together with the last reference
            03020100010b160000000000010200008101,  1, a deletion whose id is used again
            0301010001,                            0, a deletion of a page that an unchanged page needs
            0301000001,                            0, a deletion of the root page
            0301000d1600000000010201020000170201,   0, a reference to an unknown page
            0301000d1600000000010101020000170201,   0, a reference to an unknown page inside an entry
            0301010b160200000000010200008101,       0, a link to an unknown page
            0201000d1600000000010101020000170101,   0, a complete briefcase that refers to an earlier page
            """)
    void changeMustLeaveNoReferenceToAMissingPage(String hex, int expectedCount, String description) {
        SlotTable slots = createSlots();
        String pages = "0500020202" + "000d16000000000101010200001701" + "010b1600000000000102000081" + "01";
        assertThat(readResults(slots, HexFormat.of().parseHex(pages))).hasSize(1);

        assertThat(readResults(slots, HexFormat.of().parseHex("050002" + hex)))
                .as(description)
                .hasSize(expectedCount);
    }

    private static SlotTable createSlots() {
        SlotTable slots = new SlotTable();
        for (int slot = 0; slot < TASK_COUNT; slot++) {
            slots.addEntry(new WorkBatch.Load(slot, "rig", DEFINITION, null));
        }
        return slots;
    }

    private static List<TaskResult> readResults(byte[] input) {
        return readResults(createSlots(), input);
    }

    private static List<TaskResult> readResults(SlotTable slots, byte[] input) {
        WorkBatch batch = new WorkBatch();
        for (int slot = 0; slot < TASK_COUNT; slot++) {
            WorkBatch.Task task = batch.addTask();
            task.slot = slot;
            task.runCount = RUN_COUNT;
        }
        try {
            new ResultReader(slots, _ -> {}).readResults(new ByteReader(input), batch);
        } catch (MalformedDataException _) {
            assertThat(batch.results).isEmpty();
        }
        return batch.results;
    }
}
