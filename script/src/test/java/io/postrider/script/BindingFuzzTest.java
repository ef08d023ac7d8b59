package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.BriefcaseChange.KeyChange;
import io.postrider.protocol.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Gives the binding's decoders and source scanners mutated input. The property {@code bindingSeedCount} extends the search. */
class BindingFuzzTest {
    private static final int INPUT_COUNT = 100;
    private static final int TIMEOUT_MS = 300;

    /** Its params give the size of its briefcase, which a message reads and changes in full. */
    private static final String GROUP = """
            { unit: { name: 'mV' },
              onAttach(ctx) {
                const rows = Array.from({ length: ctx.params }, (_, id) => ({ id, text: `é€${id}`, unit: this.unit }));
                ctx.briefcase = { rows, first: rows[0], byId: new Map(rows.map((row) => [row.id, [row.text]])),
                  ids: new Set(rows.map((row) => row.id)), byName: Object.fromEntries(rows.map((row) => [row.text, 0.5])),
                  samples: new Float64Array(ctx.params), error: new Error('a'), date: new Date(1), big: 2n ** 70n };
              },
              onMessage(message, ctx) {
                const { rows, byId, ids, byName, samples } = ctx.briefcase;
                ctx.briefcase.length = JSON.stringify([message.body.text, rows, [...byId], [...ids], byName, [...samples]]).length;
                rows.push(1); byId.delete(1); ids.add(-1); byName.a = 1; samples[0]++;
              } }""";

    /** Each reads {@code text} from {@code BODY}, or is a decoy for a lexical analysis. */
    private static final List<String> EXPRESSIONS = List.of(
            "BODY.text",
            "BODY?.text",
            "BODY\n.text",
            "BODY/**/.text",
            "(BODY).text",
            "BODY['te' + 'xt']",
            "BODY.t\\u0065xt",
            "BODY.list[0]",
            "BODY.list.at(0)",
            "BODY.valueOf().text",
            "`${BODY.text}`",
            "`${`${BODY.text}`}`",
            "({ ...BODY }).text",
            "Object.values(BODY).find((value) => value === 'ok')",
            "(() => { const alias = BODY; return alias.text; })()",
            "(() => { const alias = BODY; const other = alias; return other.text; })()",
            "(() => { const alias = BODY; return { alias }.alias.text; })()",
            "(() => { const { other, text } = BODY; return text; })()",
            "(() => { const { text: renamed } = BODY; return renamed; })()",
            "(() => { const { other, ...rest } = BODY; return rest.text; })()",
            "(() => { const é = BODY; return é.text; })()",
            "(() => { const $ = BODY; return $.text; })()");

    private static final List<String> DECOYS = List.of(
            "",
            "BODY.other;",
            "// const alias = BODY;\n",
            "/* ' \" ` */",
            "'/*';",
            "\"const { other } = BODY;\";",
            "/['\"`(]/.test('');",
            "if (ctx) /[/{]/.test('');",
            "4 / 2 / 1;",
            "`}${'`'}`;",
            "({ message: { body: 1 }, body: 1 }).message.body;",
            "label: for (;;) break label;");

    private final Random random = new Random(0);

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("bindingSeedCount", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void corruptBriefcaseOrBodyEndsItsRunAndSparesLaterOnes(int seed) {
        random.setSeed(seed);
        byte[] body = Values.encode(Map.of("text", List.of("é€", 0.5, new byte[3]), "other", Map.of("a", 1)));
        for (int rowCount : List.of(3, 400)) {
            try (TestGroup group = new TestGroup(Fixtures.defineGroup(GROUP, rowCount, TIMEOUT_MS))) {
                BriefcaseChange valid = group.getCommittedBriefcase();
                assertThat(valid instanceof BriefcaseChange.Patch).isEqualTo(rowCount > 3);
                for (int index = 0; index < INPUT_COUNT; index++) {
                    boolean mutatesBody = random.nextInt(4) == 0;
                    group.replaceBriefcase(mutatesBody ? valid : mutateBriefcase(valid));
                    assertThat(group.handleEncoded(List.of(mutatesBody ? mutateBytes(body) : body)))
                            .isInstanceOfAny(TaskResult.Committed.class, TaskResult.Failed.class);
                }
                group.replaceBriefcase(valid);
                assertThat(group.handleEncoded(List.of(body))).isInstanceOf(TaskResult.Committed.class);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noSourceTextHidesAReadFromTheProjection(int seed) {
        random.setSeed(seed);
        Object body = Map.of("text", "ok", "other", "a", "list", List.of("ok"));
        for (int index = 0; index < INPUT_COUNT; index++) {
            boolean isDestructured = random.nextBoolean();
            String source = "{ onMessage(%s, ctx) { %s ctx.briefcase = %s; %s } }"
                    .formatted(
                            isDestructured ? "{ body }" : "message",
                            chooseElement(DECOYS),
                            chooseElement(EXPRESSIONS),
                            chooseElement(DECOYS))
                    .replace("BODY", isDestructured ? "body" : "message.body");
            try (TestGroup group = new TestGroup(source)) {
                group.commit(Collections.nCopies(40, body).toArray());
                assertThat(group.getBriefcase()).as(source).isEqualTo("ok");
            }
        }
    }

    private BriefcaseChange mutateBriefcase(BriefcaseChange briefcase) {
        if (briefcase instanceof BriefcaseChange.Whole whole) {
            return new BriefcaseChange.Whole(mutateBytes(whole.value()));
        }
        List<KeyChange> pages = new ArrayList<>(((BriefcaseChange.Patch) briefcase).keys());
        KeyChange page = pages.remove(random.nextInt(pages.size()));
        switch (random.nextInt(8)) {
            case 0 -> {}
            case 1 -> pages.add(new KeyChange(page.key(), chooseElement(pages).value()));
            default -> pages.add(new KeyChange(page.key(), mutateBytes(page.value())));
        }
        return new BriefcaseChange.Patch(true, pages);
    }

    /** Prefers the first bytes, which hold a page's header, and the small values of tags. */
    private byte[] mutateBytes(byte[] bytes) {
        byte[] result = Arrays.copyOf(bytes, random.nextInt(8) == 0 ? 1 + random.nextInt(bytes.length) : bytes.length);
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            int position = random.nextInt(random.nextBoolean() ? Math.min(16, result.length) : result.length);
            result[position] = (byte) random.nextInt(random.nextBoolean() ? 32 : 256);
        }
        return result;
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
