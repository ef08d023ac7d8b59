package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.Values;
import io.postrider.script.resource.TextResources;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PagedBriefcaseTest {
    private static final GroupDefinition RANDOM_OPERATIONS = Fixtures.defineGroup(
            TextResources.readText("/io/postrider/script/random-operations.js"),
            Map.of("steps", List.of(Map.of("name", "load"))),
            60_000);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            b.table = new Map(entries)                           | b.table.get('key7').count++              | b.table.get('key7').count
            b.table = new Map(entries)                           | b.table.delete(b.table.keys().next().value); b.table.set(b.n++, 1) | b.table.keys().next().value.slice(3) - 0
            b.outer = { inner: Object.fromEntries(entries) }     | b.outer.inner.key7.count++               | b.outer.inner.key7.count
            b.table = Object.freeze(Object.fromEntries(entries)) | b.table.key7.count++                     | b.table.key7.count
            b.set = new Set(entries.flat())                      | b.set.add(b.n++)                         | b.set.size - 10000
            b.list = entries                                     | b.list.push(b.list.shift())              | b.list[0][0].slice(3) - 0
            b.list = entries                                     | b.list.push(b.list.shift()); b.list.indexOf(0) | b.list[0][0].slice(3) - 0
            b.list = entries                                     | b.list.splice(2500, 0, ++b.n)            | b.list[2500]
            b.list = entries; b.table = new Map(entries)         | b.list[7][1].count++                     | b.table.get('key7').count
            b.list = entries; b.self = b; b.latest = entries[7]  | b.self.latest[1].count++                 | b.list[7][1].count
            const t = (d) => d ? [t(d - 1), t(d - 1)].reduce((l, r) => ({ l, r })) : { count: 0 }; b.t = t(13) | b.t.l.r.l.r.l.r.l.r.l.r.l.r.l.count++ | b.t.l.r.l.r.l.r.l.r.l.r.l.r.l.count
            b.samples = new Float64Array(50000)                  | b.samples[25000]++                       | b.samples[25000]
            """)
    void commitHasOnlyThePagesThatChanged(String creation, String change, String changeCount) {
        String source = """
                { createBriefcase() {
                    const entries = Array.from({ length: 5000 }, (_, index) => [`key${index}`, { count: 0, text: 'x'.repeat(40) }]);
                    const b = { n: 0 };
                    %s;
                    return b;
                  },
                  onMessage(message, { briefcase: b }) { %s; },
                  onDetach(ctx) { const b = ctx.briefcase; ctx.briefcase = %s; } }""".formatted(creation, change, changeCount);
        try (TestGroup group = new TestGroup(source)) {
            for (int count = 1; count <= 3; count++) {
                assertThat(Briefcase.measureChange(group.commit(0))).isBetween(1L, 8192L);
                if (count == 2) {
                    group.simulateMove();
                }
            }
            assertThat(group.getBriefcase()).isInstanceOf(Map.class);
            group.runEvent(Handler.DETACH);
            assertThat(group.getBriefcase()).isEqualTo(3);
        }
    }

    /** Between two commits, runs decode only the entries that they use, until an operation needs the whole page. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            new Map(entries)            | table.get(key) | table.set(key, value) | table.delete(key)
            Object.fromEntries(entries) | table[key]     | table[key] = value    | delete table[key]
            entries.map(([, v]) => v)   | table[index]   | table[index] = value  | delete table[index]
            entries.map(([, v]) => v)   | table[index]   | table[index] = value  | table.splice(index, 1)
            """)
    void partlyDecodedPagesBehaveLikeOrdinaryObjects(String creation, String read, String write, String removal) {
        String source = """
                { onMessage({ body: seed }, { briefcase }) {
                    const keys = [NaN, 0, 1.5, 2n, null, true, 'é€'], entries = [];
                    const getKey = (index) => (index < keys.length ? keys[index] : `key${index}`);
                    for (let index = 0; !briefcase.table && index < 900; index++) entries.push([getKey(index), { count: index, text: 'initial' }]);
                    const table = (briefcase.table ??= %s);
                    const index = (seed >> 8) %% (seed & 64 ? 50 : 900), key = getKey(index), entry = %s;
                    briefcase.digest = (Math.imul(briefcase.digest ?? 0, 31) + (entry?.count ?? -1) + (entry === briefcase.alias)) | 0;
                    const value = [{ count: seed }, { count: 1, text: 'x'.repeat(seed %% 5000) }, undefined, briefcase.alias][seed >> 4 & 3];
                    if (seed %% 97 === 0) briefcase.alias = entry;
                    else if (seed %% 31 === 0) %s;
                    else if (seed %% 7 === 0) %s;
                    else if (entry) entry.count += 1000;
                  } }""".formatted(creation, read, removal, write);
        GroupDefinition definition = Fixtures.defineGroup(source);
        List<Integer> seeds =
                new SplittableRandom(0).ints(600, 0, 1 << 30).boxed().toList();
        try (TestGroup ordinary = new TestGroup(definition);
                TestGroup paged = new TestGroup(definition)) {
            seeds.forEach(seed -> assertThat(ordinary.handleOne(seed, false)).isNull());
            for (int start = 0; start < seeds.size(); start += 6) {
                paged.commit(seeds.subList(start, start + 6).toArray());
                if (start % 60 == 0) {
                    paged.simulateMove();
                }
            }
            ordinary.commit(1);
            paged.commit(1);
            assertThat(paged.encodeBriefcase()).isEqualTo(ordinary.encodeBriefcase());
        }
    }

    @Test
    void commitMayReuseTheIdOfAPageThatItDeletes() {
        try (TestGroup group = new TestGroup("""
                { createBriefcase: () => ({
                    pending: Array.from({ length: 400 }, (_, index) => `pending ${index}`.padEnd(100)),
                    done: Array.from({ length: 400 }, (_, index) => `done ${index}`.padEnd(100)) }),
                  onMessage(message, { briefcase: { pending, done } }) {
                    done.push(...Array.from({ length: 50 }, () => pending.pop()));
                  },
                  onDetach(ctx) {
                    const { pending, done } = ctx.briefcase;
                    ctx.briefcase = [pending.length, done.length, pending.at(-1).trim(), done.at(-1).trim()].join();
                  } }""")) {
            group.simulateMove();
            group.commit(0);
            group.simulateMove();
            group.runEvent(Handler.DETACH);
            assertThat(group.getBriefcase()).isEqualTo("350,450,pending 349,pending 350");
        }
    }

    /** If entries shared a page, each commit would decode and compare all of their buffers. */
    @Test
    void entryWithALargeBufferHasItsOwnPage() {
        try (TestGroup group =
                new TestGroup("{ onMessage({ body }, ctx) { ctx.briefcase[body] = new Uint8Array(5000); } }")) {
            group.commit("first");
            assertThat(((BriefcaseChange.Patch) group.commit("second")).keys())
                    .map(page -> new String(page.value(), StandardCharsets.ISO_8859_1))
                    .filteredOn(page -> page.contains("second"))
                    .singleElement()
                    .matches(page -> !page.contains("first"));
        }
    }

    @Test
    void unreachablePagesAreDeleted() {
        try (TestGroup group = new TestGroup("""
                { onMessage(message, ctx) {
                    const cycle = { text: 'x'.repeat(10000) };
                    ctx.briefcase.latest = { cycle: Object.assign(cycle, { cycle }), list: new Array(20000).fill(0) };
                  } }""")) {
            for (int count = 0; count < 30; count++) {
                group.commit(0);
                assertThat(group.getStoredByteCount()).isBetween(30_000L, 70_000L);
            }
        }
    }

    @Test
    void briefcaseThatIsStoredPerTopLevelKeyBecomesPaged() {
        String text = "x".repeat(5000);
        try (TestGroup group = new TestGroup("{ onMessage(message, ctx) { ctx.briefcase[0]++; } }")) {
            group.replaceBriefcase(new BriefcaseChange.Patch(
                    true,
                    List.of(
                            new BriefcaseChange.KeyChange("0", Values.encode(1)),
                            new BriefcaseChange.KeyChange("text", Values.encode(text)))));
            group.commit(0);
            assertThat(Briefcase.measureChange(group.commit(0))).isLessThan(100);
            assertThat(group.getBriefcase()).isEqualTo(Map.of("0", 3, "text", text));
        }
    }

    /** The pages of the unread key are corrupt, so decoding one fails the run. */
    @Test
    void unreadKeyStaysUndecoded() {
        String source = """
                { createBriefcase: () => ({ count: 0, archive: Array.from({ length: 5000 }, (_, index) => `archived ${index}`) }),
                  onMessage({ body }, { briefcase }) { briefcase.count += body ? briefcase.archive[2500].length : 1; } }""";
        try (TestGroup group = new TestGroup(source)) {
            List<BriefcaseChange.KeyChange> pages = ((BriefcaseChange.Patch) group.getCommittedBriefcase()).keys();
            for (BriefcaseChange.KeyChange page : pages) {
                int textIndex = new String(page.value(), StandardCharsets.ISO_8859_1).indexOf("archived");
                if (textIndex >= 0) {
                    Arrays.fill(page.value(), textIndex - 2, page.value().length, Byte.MAX_VALUE);
                }
            }
            group.replaceBriefcase(new BriefcaseChange.Patch(true, pages));

            assertThat(group.handle(false)).isInstanceOf(TaskResult.Committed.class);
            assertThat(group.handle(true)).isInstanceOf(TaskResult.Failed.class);
        }
    }

    @Test
    @ExpectedToFail(value = "K51", withExceptions = AssertionError.class)
    void appendToALongStringCommitsOnlyTheChange() {
        assertSmallChange("'x'.repeat(200000)", "b.value += 'y'");
    }

    @Test
    @ExpectedToFail(value = "K51", withExceptions = AssertionError.class)
    void reassignedCollectionCommitsOnlyTheChange() {
        assertSmallChange("Array.from({ length: 50000 }, (_, index) => index)", "b.value = [...b.value, 1]");
    }

    private static void assertSmallChange(String initialValue, String change) {
        try (TestGroup group = new TestGroup("""
                { createBriefcase() { return { value: %s }; },
                  onMessage(message, { briefcase: b }) { %s; } }""".formatted(initialValue, change))) {
            group.commit(0);
            assertThat(Briefcase.measureChange(group.commit(0))).isBetween(1L, 8192L);
        }
    }

    /** The reference applies all operations in one run, so its briefcase consists of ordinary objects throughout. */
    @Property(tries = 25, seed = "1", shrinking = ShrinkingMode.OFF)
    void resultDoesNotDependOnCommitsAndMoves(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Integer> operations = new ArrayList<>(random.ints(400).boxed().toList());
        operations.add(null);
        try (TestGroup reference = new TestGroup(RANDOM_OPERATIONS);
                TestGroup group = new TestGroup(RANDOM_OPERATIONS)) {
            List<Effect> expected = listEffects(reference.handle(operations));
            List<Effect> outcomes = new ArrayList<>();
            for (int start = 0; start < operations.size(); ) {
                int end = Math.min(operations.size(), start + random.nextInt(1, 6));
                outcomes.addAll(listEffects(group.handle(operations.subList(start, end))));
                if (random.nextInt(8) == 0) {
                    group.simulateMove();
                } else if (random.nextInt(30) == 0) {
                    group.replaceBriefcase(new BriefcaseChange.Whole(group.encodeBriefcase()));
                }
                start = end;
            }
            for (int index = 0; index < expected.size(); index++) {
                assertThat(outcomes.get(index)).as("outcome %d", index).isEqualTo(expected.get(index));
            }
            assertThat(group.getBriefcaseJson()).isEqualTo(reference.getBriefcaseJson());
        }
    }

    private static List<Effect> listEffects(TaskResult result) {
        assertThat(result).isInstanceOf(TaskResult.Committed.class);
        return ((TaskResult.Committed) result).effects();
    }
}
