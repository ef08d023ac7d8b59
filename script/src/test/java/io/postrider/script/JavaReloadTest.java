package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.value.Values;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A Java handler's result must not depend on when its briefcase is committed and loaded. */
class JavaReloadTest {
    private static final String CONSTANTS = """
            static final Map<String, Object> HEATING = Map.of("name", "heating", "max", 250L);
            static final Comparator<String> BY_LENGTH = Comparator.comparing(String::length);
            final List<Object> steps = List.of(List.of("load"), List.of("load"), new ValueMap(Map.of(1, 2)));
            """;

    private static final String TOP_LEVEL_STATE = "State extends Window { Window getWindow() { return this; } }";
    private static final String NESTED_STATE =
            "State { final Window window = new Window(); Window getWindow() { return window; } }";

    private static final List<String> EXPRESSIONS = """
            7L
            1L << 60
            1000
            20.0
            -0.0
            0.1f
            (short) 3
            (byte) 3
            "heating"
            "heat" + "ing".repeat(1)
            BigInteger.TEN
            new BigDecimal("1.10")
            new AtomicLong(5)
            Instant.ofEpochSecond(1, 5)
            new byte[] {1}
            HEATING
            steps.get(1)
            steps.get(2)
            new ValueMap(HEATING)
            new ValueMap(new TreeMap<>(Map.of("k", 1L)))
            message.getBody()
            new ArrayList<>(List.of(1L))
            new LinkedList<>()
            new ArrayDeque<>()
            new Stack<>()
            new PriorityQueue<>(Comparator.reverseOrder())
            new HashSet<>(1000)
            new TreeSet<>(BY_LENGTH)
            new HashMap<>(1000)
            new TreeMap<>()
            new LinkedHashMap<>(4, 0.75f, true)
            new HashMap<>() {{ put("k", 1.0); }}
            ((java.util.function.Supplier<Object>) HashMap::new).get()
            Stream.of("b", "aa", "c").collect(Collectors.groupingBy(text -> "k" + text.length(), Collectors.toSet()))
            Arrays.<Object>asList(1, 2)
            List.of(1, 2, 3)
            Stream.of(1, 2, 3).toList()
            Set.of("c", "a", "b")
            Map.of("c", 1, "a", new ArrayList<>())
            Collections.emptyList()
            Collections.singletonList(1L)
            other instanceof List list ? Collections.unmodifiableList(list) : other
            other instanceof Map map ? Collections.unmodifiableMap(map) : other
            other instanceof Map map ? new ValueMap(map) : other
            other instanceof List list ? Collections.synchronizedList(list) : other
            other instanceof Set set ? Collections.unmodifiableCollection(set) : other
            new ArrayList<>(Arrays.asList(other, other))
            other""".lines().toList();

    private static final List<String> OPERATIONS = """
            ((Collection) value).add("k" + number * 37)
            ((Collection) value).remove("k" + number * 37)
            ((Collection) value).contains(null)
            ((List) value).set(0, (long) number)
            ((List) value).getFirst() == other
            ((Queue) value).poll()
            ((Map) value).put("k" + number * 37, (double) number)
            ((Map) value).get("k" + number * 37)
            ((AtomicLong) value).incrementAndGet()
            ((byte[]) value)[0]++
            value == other || value == HEATING || value == "heating" || value == steps.get(1)
            value.equals(other)
            value.getClass().isAnonymousClass() ? LinkedHashMap.class : value.getClass()
            value""".lines().toList();

    @Test
    void randomProgramsDoNotDependOnReloads() {
        GroupDefinition definition = defineInterpreter("");
        for (int seed = 0; seed < 500; seed++) {
            ReloadComparison.compareSchedules(
                    definition, generateInstructions(new Random(seed * 7919L), seed % 2 * 5000));
        }
    }

    /** The expected result is that of one task, in which the briefcase stays a plain Java object. */
    @Test
    void randomProgramsDoNotDependOnRollbacksOrReplacements() {
        List<GroupDefinition> versions =
                List.of(defineInterpreter(""), defineInterpreter("static final Object ADDED = List.of(List.of(1));"));
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed * 7907L);
            List<List<Integer>> instructions = generateInstructions(random, seed % 2 * 5000);
            try (TestGroup expected = new TestGroup(versions.getFirst());
                    TestGroup actual = new TestGroup(versions.getFirst())) {
                expected.commit(instructions.toArray());
                for (List<Integer> instruction : instructions) {
                    actual.commit(instruction);
                    switch (random.nextInt(8)) {
                        case 0 -> actual.simulateMove();
                        case 1 ->
                            assertThat(actual.handle(Stream.concat(instruction.stream(), Stream.of(0))
                                            .toList()))
                                    .isInstanceOf(TaskResult.Failed.class);
                        case 2 ->
                            assertThat(actual.replace(versions.get(random.nextInt(2))
                                            .withParams(Values.encode(Map.of("limit", random.nextInt(3))))))
                                    .isInstanceOf(TaskResult.Committed.class);
                        default -> {}
                    }
                }
                assertThat(actual.getBriefcaseJson()).as("seed %d", seed).isEqualTo(expected.getBriefcaseJson());
            }
        }
    }

    /** Returns a group that applies the instruction in each message, and then throws if that has a sixth element. */
    private static GroupDefinition defineInterpreter(String otherMembers) {
        StringBuilder cases = new StringBuilder();
        for (int index = 0; index < EXPRESSIONS.size(); index++) {
            cases.append("case %d -> state.put(key, %s);\n".formatted(-1 - index, EXPRESSIONS.get(index)));
        }
        for (int index = 0; index < OPERATIONS.size(); index++) {
            cases.append("case %d -> %s;\n".formatted(index, OPERATIONS.get(index)));
        }
        return defineGroup(otherMembers + CONSTANTS, """
                List<Integer> instruction = (List) message.getBody();
                String key = "slot" + instruction.get(1);
                Object value = state.get(key), other = state.get("slot" + instruction.get(2)), result;
                int number = instruction.get(3);
                state.put("padding", " ".repeat(instruction.get(4)));
                try { result = switch (instruction.get(0)) { %s default -> null; }; }
                catch (RuntimeException exception) { result = exception.getClass(); }
                state.merge("trace", String.valueOf(result).replaceAll("@\\\\w+", ""), (trace, line) -> trace + "|" + line);
                if (instruction.size() > 5) throw new IllegalStateException("rollback");
                """.formatted(cases));
    }

    private static List<List<Integer>> generateInstructions(Random random, int paddingLength) {
        return Stream.generate(() -> List.of(
                        random.nextInt(4) == 0
                                ? -1 - random.nextInt(EXPRESSIONS.size())
                                : random.nextInt(OPERATIONS.size()),
                        random.nextInt(2),
                        random.nextInt(2),
                        random.nextInt(4),
                        paddingLength))
                .limit(60)
                .toList();
    }

    @Test
    void typesAliasesViewsAndConstantsSurviveAReload() {
        GroupDefinition definition = defineGroup(CONSTANTS, """
                if (state.isEmpty()) {
                    List<Object> run = new ArrayList<>();
                    state.putAll(Map.of("ids", new HashSet<>(), "run", run, "view", Collections.unmodifiableList(run), "phase", HEATING));
                }
                state.put("isNew", ((Set) state.get("ids")).add(7L));
                state.put("isHeating", state.get("phase") == HEATING);
                ((List) state.get("run")).add(message.getBody());""");
        assertThat(ReloadComparison.compareSchedules(definition, List.of(1, 2)))
                .isEqualTo("{'ids':{'$set':[7]},'run':[1,2],'view':[1,2],'phase':{'name':'heating','max':250},"
                        + "'isNew':false,'isHeating':true}");
    }

    @Test
    void collectionsFromMethodReferencesAreRestored() {
        GroupDefinition definition = defineGroup("", """
                state.putIfAbsent("sets", Stream.of("a").map(Set::of).toList());
                state.computeIfAbsent("empty", key -> Optional.<Map<String, Long>>empty().orElseGet(Map::of));
                state.putIfAbsent("pair", ((java.util.function.BiFunction<String, Integer, Object>) Map::of).apply("k", 1));""");
        assertThat(ReloadComparison.compareSchedules(definition, List.of(1, 2)))
                .isEqualTo("{'sets':[{'$set':['a']}],'empty':{},'pair':{'k':1}}");
    }

    @Test
    void viewsOfOneArrayShareTheirElementsAfterAReload() {
        GroupDefinition definition = defineGroup("", """
                Object[] array = {0};
                state.putIfAbsent("views", List.of(Arrays.asList(array), Arrays.asList(array)));
                ((List<List<Object>>) state.get("views")).getFirst().set(0, message.getBody());""");
        assertThat(ReloadComparison.compareSchedules(definition, List.of(1, 2))).isEqualTo("{'views':[[2],[2]]}");
    }

    @Test
    void replacementKeepsOnlyUnchangedConstantsIdentical() {
        String statements = """
                state.putIfAbsent("stored", List.of(HEATING, steps));
                state.put("identical", List.of(((List) state.get("stored")).get(0) == HEATING, ((List) state.get("stored")).get(1) == steps));""";
        try (TestGroup group = new TestGroup(defineGroup(CONSTANTS, statements))) {
            group.commit(1);
            group.replace(defineGroup(CONSTANTS.replace("250", "300"), statements));
            group.commit(2);
            assertThat(group.getBriefcaseJson()).contains("'max':250", "'identical':[false,true]");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Set.of(7L, 8L)                             | Set.of(7L, 8L, 9L)
            Set.of(7L)                                 | Set.of(7)
            new TreeSet<>(Set.of(1.0))                 | Set.of(1.0)
            Collections.unmodifiableList(List.of(1f))  | List.of()
            List.of(new BigDecimal("1.10"))            | List.of(new BigDecimal("1.1"))
            """)
    void copyOfAChangedConstantKeepsItsClassesAndAliases(String before, String after) {
        String statements = """
                state.putIfAbsent("first", CODES);
                state.putIfAbsent("second", CODES);
                Collection<?> stored = (Collection<?>) state.get("first");
                state.put("classes", stored.getClass() + " " + stored.iterator().next().getClass() + " " + stored);
                state.put("isAlias", stored == state.get("second"));""";
        try (TestGroup group = new TestGroup(defineGroup("static final Object CODES = " + before + ";", statements))) {
            group.commit(1);
            String expected = group.getBriefcaseJson();
            group.replace(defineGroup("static final Object CODES = " + after + ";", statements));
            group.commit(2);
            assertThat(group.getBriefcaseJson()).isEqualTo(expected);
        }
    }

    @Test
    void constantsOfUnlistedClassesAndExtremeInstantsAreRestored() {
        GroupDefinition definition = defineGroup("""
                static final List<Object> VALUES = List.of(new java.util.concurrent.ConcurrentHashMap<>(Map.of("k", 1L)),
                        new LongAdder(), new TreeSet<>(Comparator.comparing(String::length)), Instant.MIN, Instant.MAX);""", """
                state.putIfAbsent("values", new ArrayList<>(VALUES));
                List<?> stored = (List<?>) state.get("values");
                state.put("isIdentical", IntStream.range(0, 5).allMatch(index -> stored.get(index) == VALUES.get(index)));""");
        assertThat(ReloadComparison.compareSchedules(definition, List.of(1, 2))).contains("'isIdentical':true");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            final List<Object> seen = new ArrayList<>();           | seen.add(1);             | a run has changed this.seen
            static final int[] COUNTS = {0};                       | COUNTS[0]++;             | a run has changed Check.COUNTS
            static final List<AtomicLong> IDS = List.of(new AtomicLong()); | IDS.get(0).set(1); | a run has changed Check.IDS[0]
            static class Helper { static int count; }              | Helper.count++;          | a run has changed Check$Helper.count
            static final AtomicReferenceArray<Object> LAST = new AtomicReferenceArray<>(1); | LAST.set(0, 1); | a run has changed Check.LAST
            enum Phase { IDLE; int count; }                        | Phase.IDLE.count++;      | a run has changed Check$Phase.IDLE.count
            ; | state.put("keys", new HashMap<>().keySet());                       | cannot restore a java.util.LinkedHashMap$
            ; | { try { state.put("map", HashMap.class.getConstructor().newInstance()); } catch (Exception _) {} } | created by reflection
            ; | state.put("sorted", new TreeSet<>(Comparator.comparing(String::length))); | keep the comparator in a static final field
            """)
    void stateThatAReloadWouldLoseFailsTheCommit(String members, String statement, String expected) {
        try (TestGroup group = new TestGroup(defineGroup(members, "if (message.getBody().equals(1)) " + statement))) {
            assertThat(group.handle(1))
                    .isInstanceOfSatisfying(
                            TaskResult.Failed.class,
                            failure -> assertThat(failure.message()).contains(expected));
            assertThat(group.handle(2)).isInstanceOf(TaskResult.Committed.class);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            state.put("excess", new HashMap<>().keySet()); | 8
            state.put("excess", state);                    | 8
            COUNTS[0]++;                                   | 8
            """)
    void transientUnstorableStateGivesTheSameResultOrFailsACommit(String statement, int failingScheduleCount) {
        GroupDefinition definition = defineGroup("static final int[] COUNTS = {0};", """
                state.merge("sum", message.getBody(), (sum, body) -> (int) sum + (int) body);
                state.remove("excess");
                COUNTS[0] = 0;
                if (message.getBody().equals(2)) """ + statement);
        assertThat(ReloadComparison.countFailingSchedules(definition, List.of(1, 2, 3, 4), "{'sum':10}"))
                .isEqualTo(failingScheduleCount);
    }

    @Test
    void handWrittenCodecIsNotCalledAfterEachRun() {
        GroupDefinition definition = defineGroup("""
                final transient int[] writeCount = {0};
                public void writeBriefcase(Map<String, Object> state, ValueWriter writer) { writeCount[0]++; writer.writeValue(state); }""", """
                state.putIfAbsent("first", writeCount[0]);
                state.put("last", writeCount[0]);""");
        try (TestGroup group = new TestGroup(definition)) {
            group.commit(Collections.nCopies(100, 1).toArray());
            Map<?, ?> counts = (Map<?, ?>) group.getBriefcase();
            assertThat((int) counts.get("last") - (int) counts.get("first")).isLessThan(50);
        }
    }

    @Test
    void stateInALibraryObjectFailsTheCommit() {
        try (TestGroup group = new TestGroup(defineGroup(
                "static final StringJoiner JOINER = new StringJoiner(\"\");",
                "state.put(\"count\", JOINER.add(\"x\").length());"))) {
            assertThat(group.handle(1)).isInstanceOf(TaskResult.Failed.class);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static final long START = System.currentTimeMillis();  | Check.START
            final LocalDateTime start = LocalDateTime.now();       | this.start
            static final String ID = UUID.randomUUID().toString(); | Check.ID
            """)
    void initializerThatReadsTheClockIsRefusedUnlessItsCodeIsAttached(String member, String path) {
        GroupDefinition definition = defineGroup(member, "");
        CompletableFuture<Failure> refusalOfMove = new CompletableFuture<>();
        Fixtures.LOOP.execute(() -> Fixtures.ENGINE.prepareAccepted(definition, refusalOfMove::complete));
        assertThat(refusalOfMove.join()).isNull();
        assertThat(Fixtures.prepare(definition)).contains(path + " has another value");
        assertThat(Fixtures.prepare(defineGroup("transient " + member, ""))).isNull();
    }

    @Test
    void omittedFieldOfANestedObjectFailsTheCommit() {
        String source = """
                import io.postrider.protocol.handler.*; import io.postrider.protocol.value.*;
                public class Check implements HandlerGroup<Check.State> {
                    static class Counter { long count; long total; State owner; }
                    static class State { final Counter counter = new Counter(); { counter.owner = this; } }
                    public State createBriefcase(Object params) { return new State(); }
                    public void writeBriefcase(State state, ValueWriter writer) { writer.writeLong(state.counter.total); }
                    public State readBriefcase(ValueReader reader) {
                        State state = new State();
                        state.counter.total = reader.readLong();
                        return state;
                    }
                    public void onMessage(HandlerMessage message, HandlerContext<State> context) {
                        context.getBriefcase().counter.total++;
                        context.getBriefcase().counter.count++;
                    }
                }""";
        try (TestGroup group = new TestGroup(defineSource(source))) {
            assertThat(((TaskResult.Failed) group.handle(1)).message())
                    .contains("lose the field 'count' of Check$Counter");
        }
        assertThat(ReloadComparison.compareSchedules(
                        defineSource(source.replace("long count", "transient long count")), List.of(1, 2)))
                .isEqualTo("2");
    }

    /** With equal elements, no value of {@code head} changes what is written. */
    @ParameterizedTest
    @ValueSource(strings = {TOP_LEVEL_STATE, NESTED_STATE})
    void fieldThatTheCodecReadsMayBeNormalized(String stateClass) {
        GroupDefinition definition = defineWindow(stateClass, "values[(head + index) % 4]", "head++");
        assertThat(ReloadComparison.compareSchedules(definition, List.of(1, 2, 3)))
                .isEqualTo("[20,20,20,20]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "index < size ? values[head + index & 3] : 20",
                "readings.get((head + index) % 4).celsius()",
                "labels[(head + index) % 4].length() * 10"
            })
    void indexOfAnEmptyRingOrOfEqualObjectsMayBeNormalized(String element) {
        assertThat(ReloadComparison.compareSchedules(defineWindow(TOP_LEVEL_STATE, element, "head++"), List.of(1, 2)))
                .isEqualTo("[20,20,20,20]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "Map.of(1, 2)", "java.math.BigDecimal.ONE"})
    void indexOfARingOfOtherObjectsMayBeNormalized(String element) {
        String stateClass = TOP_LEVEL_STATE.replace(
                "Window getWindow()",
                "final Object[] items = Collections.nCopies(4, %s).toArray(); ".formatted(element)
                        + "int getValue(int index) { return Objects.hashCode(items[(head + index) % 4]) == Objects.hashCode("
                        + element + ") ? 20 : items[(head + index) % 4].hashCode(); } Window getWindow()");
        assertThat(ReloadComparison.compareSchedules(defineWindow(stateClass, "0", "head++"), List.of(1, 2)))
                .isEqualTo("[20,20,20,20]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Reading[] items = new Reading[4];                        | items[slot] == null ? 20 : items[slot].celsius()
            Window[] items = new Window[4];                          | index < size ? items[slot].values[0] : 20
            String[] items = new String[4];                          | index < size ? items[slot].length() : 20
            Object[] items = new Object[4];                          | index < size ? ((Reading) items[slot]).celsius() : 20
            UUID[] items = new UUID[4];                              | index < size ? items[slot].hashCode() : 20
            List<Reading> items = Arrays.asList(new Reading[4]);     | index < size ? items.get(slot).celsius() : 20
            List<Map<String, Integer>> items = new ArrayList<>(Collections.nCopies(4, Map.of("k", 20))); | items.get(slot).get("k")
            Locale[] items = Collections.nCopies(4, Locale.US).toArray(Locale[]::new); | items[slot].getCountry().length() * 10
            record Job(int id) { Job { Objects.checkIndex(-id, 1); } } Job[] items = new Job[4]; | index < size ? items[slot].id() : 20
            java.time.LocalTime[] items = new java.time.LocalTime[4]; | index < size ? items[slot].getHour() : 20
            interface Job { int id(); } Job[] items = new Job[4];     | index < size ? items[slot].id() : 20
            Object[] others = new Object[4]; String[] items = new String[4]; | others[0] == null && items[slot] != null ? 0 : 20
            """)
    void onlyTheIndexMayBeOmittedBesideNullsOrEqualObjects(String members, String element) {
        String stateClass = TOP_LEVEL_STATE.replace(
                "Window getWindow()",
                members + " int getValue(int index) { int slot = (head + index) % 4; return isArmed ? count : "
                        + element + "; } Window getWindow()");
        assertThat(ReloadComparison.compareSchedules(defineWindow(stateClass, "0", "head++"), List.of(1, 2, 3)))
                .isEqualTo("[20,20,20,20]");
        assertCountIsReportedLost(defineWindow(stateClass, "0", "count++"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            String[] items = new String[4]; | items[index] == null ? 20 : count
            String[] items = new String[4]; | items[(count + index) % 4] == null ? 20 : count
            long[] items = new long[4];     | items[index] == 0 ? 20 : count
            """)
    void fieldThatIsWrittenWithEachElementFailsTheCommitWithoutElements(String members, String element) {
        String stateClass = TOP_LEVEL_STATE.replace(
                "Window getWindow()",
                members + " int getValue(int index) { return " + element + "; } Window getWindow()");
        assertCountIsReportedLost(defineWindow(stateClass, "0", "count++"));
    }

    @Test
    void searchForAnIndexCallsNoConstructor() {
        String stateClass = TOP_LEVEL_STATE.replace("Window getWindow()", """
                static class Level { static transient int createdCount; Level() { createdCount++; } }
                Level[] items = new Level[4];
                int getValue(int index) { return items[(head + index) % 4] == null ? 20 + Level.createdCount : 0; }
                Window getWindow()""");
        assertThat(ReloadComparison.compareSchedules(defineWindow(stateClass, "0", "head++"), List.of(1, 2, 3)))
                .isEqualTo("[20,20,20,20]");
    }

    /** The group itself creates only the value 20, so any other {@code maxCelsius} comes from a probe. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "maxCelsius = Math.max(maxCelsius, Math.abs(celsius - 20) + 20);",
                "Limits.addValue(celsius);",
                "if (celsius < 10) throw new IllegalArgumentException();"
            })
    void searchForAnIndexCallsNoRecordConstructorThatUsesStaticState(String statement) {
        String stateClass = TOP_LEVEL_STATE.replace("Window getWindow()", """
                static transient int maxCelsius = 20;
                static class Limits { static void addValue(int celsius) { maxCelsius += Math.abs(celsius - 20); } }
                record Level(int celsius) { Level { %s } }
                final Level[] items = Collections.nCopies(4, new Level(20)).toArray(Level[]::new);
                int getValue(int index) { return items[(head + index) %% 4].celsius() + maxCelsius - 20; }
                Window getWindow()""".formatted(statement));
        assertThat(ReloadComparison.compareSchedules(defineWindow(stateClass, "0", "head++"), List.of(1, 2, 3)))
                .isEqualTo("[20,20,20,20]");
    }

    /** Each restored briefcase shares the objects of a transient cache with the live one. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Level[] items = {LEVEL, LEVEL, LEVEL, LEVEL};       | items[slot].celsius
            Level[] items = {LEVEL, LEVEL, LEVEL, LEVEL};       | index < size ? items[slot].getCached() : 20
            int[][] items = {ARRAY, ARRAY, ARRAY, ARRAY};       | items[slot][0]
            List<List<Integer>> items = Arrays.asList(LIST, LIST, LIST, LIST); | items.get(slot).get(0)
            int[] table = ARRAY; List<Integer> list = LIST;     | values[slot] + table[0] - list.get(0)
            Level[] items = {new Level(), new Level(), new Level(), new Level()}; | items[slot].celsius
            """)
    void searchForAnIndexChangesNoSharedObject(String members, String element) {
        String stateClass = TOP_LEVEL_STATE.replace("Window getWindow()", """
                static class Level {
                    int celsius = 20; transient int cached;
                    Level() { LEVELS.add(this); }
                    int getCached() { return cached == 0 ? cached = celsius : cached; }
                }
                static final transient List<Level> LEVELS = new ArrayList<>();
                static final transient Level LEVEL = new Level();
                static final transient int[] ARRAY = {20, 20};
                static final transient List<Integer> LIST = new ArrayList<>(List.of(20, 20));
                %s
                int getValue(int index) { int slot = (head + index) %% 4; return %s; }
                void update() {
                    head++;
                    if (LEVEL.cached %% 20 != 0 || ARRAY[0] != 20 || LIST.get(0) != 20
                            || LEVELS.stream().anyMatch(level -> level.celsius != 20)) {
                        throw new IllegalStateException("a shared object has changed");
                    }
                }
                Window getWindow()""".formatted(members, element));
        assertThat(ReloadComparison.compareSchedules(defineWindow(stateClass, "0", ""), List.of(1, 2, 3)))
                .isEqualTo("[20,20,20,20]");
    }

    /** The group itself has only the value 20, so any other key comes from a probe. */
    @Test
    void searchForAnIndexLeavesNothingInACacheOfTheCodec() {
        String stateClass = TOP_LEVEL_STATE.replace("Window getWindow()", """
                static final transient Map<Integer, Integer> CACHE = new HashMap<>();
                int getValue(int index) { return CACHE.computeIfAbsent(values[(head + index) % 4], key -> key); }
                void update() {
                    head++;
                    if (CACHE.keySet().stream().anyMatch(key -> key != 20)) throw new IllegalStateException("" + CACHE);
                }
                Window getWindow()""");
        // Without a reload between them, the second commit meets the discarded classes.
        try (TestGroup group = new TestGroup(defineWindow(stateClass, "0", ""))) {
            List.of(1, 2, 3).forEach(group::commit);
            assertThat(group.getBriefcaseJson()).isEqualTo("[20,20,20,20]");
        }
    }

    @Test
    void indexOfOneBriefcaseClassIsStillCheckedInAnother() {
        String source = """
                import io.postrider.protocol.handler.*; import io.postrider.protocol.value.*; import java.util.*;
                public class Check implements HandlerGroup<Check.State> {
                    static class State { int position; }
                    static class Ring extends State { int[] values = new int[2]; }
                    public State createBriefcase(Object params) { return new Ring(); }
                    public void writeBriefcase(State state, ValueWriter writer) {
                        writer.writeValue(state instanceof Ring ring
                                ? List.of(ring.values[ring.position % 2], ring.values[(ring.position + 1) % 2])
                                : List.of());
                    }
                    public State readBriefcase(ValueReader reader) {
                        List<?> values = (List<?>) reader.readValue();
                        if (values.isEmpty()) return new State();
                        Ring ring = new Ring();
                        Arrays.setAll(ring.values, index -> (Integer) values.get(index));
                        return ring;
                    }
                    public void onMessage(HandlerMessage message, HandlerContext<State> context) {
                        if (message.getBody().equals(2)) context.setBriefcase(new State());
                        context.getBriefcase().position++;
                    }
                }""";
        try (TestGroup group = new TestGroup(defineSource(source))) {
            group.commit(1);
            assertThat(group.handle(2))
                    .isInstanceOfSatisfying(
                            TaskResult.Failed.class,
                            failure -> assertThat(failure.message()).contains("lose the field 'position'"));
        }
    }

    @Test
    void restoredBriefcaseThatTheCodecRejectsFailsTheCommit() {
        String source = """
                import io.postrider.protocol.handler.*; import io.postrider.protocol.value.*;
                public class Check implements HandlerGroup<Check.State> {
                    static class State { int total, count; }
                    public State createBriefcase(Object params) { return new State(); }
                    public void writeBriefcase(State state, ValueWriter writer) {
                        writer.writeInt(state.total == 0 ? 0 : state.total / state.count);
                    }
                    public State readBriefcase(ValueReader reader) {
                        State state = new State();
                        state.total = reader.readInt();
                        return state;
                    }
                    public void onMessage(HandlerMessage message, HandlerContext<State> context) {
                        context.getBriefcase().total++;
                        context.getBriefcase().count++;
                    }
                }""";
        try (TestGroup group = new TestGroup(defineSource(source))) {
            assertThat(((TaskResult.Failed) group.handle(1)).message()).contains("/ by zero");
        }
    }

    @Test
    void staleFieldOfANestedObjectMayBeOmitted() {
        GroupDefinition definition = defineWindow(NESTED_STATE, "isArmed ? count : 20", "count++");
        assertThat(ReloadComparison.compareSchedules(definition, List.of(1, 2, 3)))
                .isEqualTo("[20,20,20,20]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "values[Objects.checkIndex(index, 4 + count)]",
                "isArmed ? count : values[index]",
                "index < size ? count : 20",
                "Math.max(count, 20)"
            })
    void fieldThatTheCodecReadsButDoesNotWriteFailsTheCommit(String element) {
        assertCountIsReportedLost(defineWindow(TOP_LEVEL_STATE, element, "count++"));
    }

    @Test
    @ExpectedToFail(value = "K18", withExceptions = AssertionError.class)
    void nestedFieldThatTheCodecReadsButDoesNotWriteFailsTheCommit() {
        assertCountIsReportedLost(
                defineWindow(NESTED_STATE, "values[Objects.checkIndex(index, 4 + count)]", "count++"));
    }

    private static void assertCountIsReportedLost(GroupDefinition definition) {
        try (TestGroup group = new TestGroup(definition)) {
            assertThat(group.handle(1))
                    .isInstanceOfSatisfying(
                            TaskResult.Failed.class,
                            failure -> assertThat(failure.message()).contains("lose the field 'count'"));
        }
    }

    /** The codec writes {@code element} for four indexes and restores nothing. Each run executes {@code update}. */
    private static GroupDefinition defineWindow(String stateClass, String element, String update) {
        return defineSource("""
                import io.postrider.protocol.handler.*; import io.postrider.protocol.value.*;
                import java.util.*; import java.util.stream.*;
                public class Check implements HandlerGroup<Check.State> {
                    record Reading(int celsius) {}
                    static class Window {
                        final int[] values = {20, 20, 20, 20};
                        final String[] labels = {"ok", "ok", "ok", "ok"};
                        final List<Reading> readings = new ArrayList<>(Collections.nCopies(4, new Reading(20)));
                        int head, size, count; boolean isArmed;
                        int getValue(int index) { return %s; }
                        void update() { %s; }
                    }
                    static class %s
                    public State createBriefcase(Object params) { return new State(); }
                    public void writeBriefcase(State state, ValueWriter writer) {
                        writer.beginArray(4);
                        IntStream.range(0, 4).map(state.getWindow()::getValue).forEach(writer::writeInt);
                    }
                    public State readBriefcase(ValueReader reader) { return new State(); }
                    public void onMessage(HandlerMessage message, HandlerContext<State> context) {
                        context.getBriefcase().getWindow().update();
                    }
                }""".formatted(element, update, stateClass));
    }

    @Test
    void groupOfFormat1ReadsTheDefaultClasses() {
        GroupDefinition definition = defineGroup("", """
                List<Object> readings = (List) state.getOrDefault("readings", new ArrayList<>());
                readings.add(message.getBody());
                state.put("readings", List.copyOf(readings));""");
        try (TestGroup group = new TestGroup(definition.withConstantsTime(1000))) {
            group.commit(1);
            group.simulateMove();
            group.commit(2);
            assertThat(group.getBriefcaseJson()).isEqualTo("{'readings':[1,2]}");
        }
    }

    @Test
    void handWrittenCodecRestoresValuesAndMayOmitOnlyTransientFields() {
        String source = """
                import io.postrider.protocol.handler.*; import io.postrider.protocol.value.*; import java.util.*;
                public class Check implements HandlerGroup<Check.State> {
                    static class State { Set<Long> ids = new HashSet<>(); int position; transient int runCount; }
                    final transient StringBuilder buffer = new StringBuilder();
                    public State createBriefcase(Object params) { return new State(); }
                    public void writeBriefcase(State state, ValueWriter writer) {
                        writer.beginArray(2).writeInt(state.position % 2).writeValue(state.ids);
                    }
                    public State readBriefcase(ValueReader reader) {
                        State state = new State();
                        reader.beginArray();
                        state.position = reader.readInt();
                        state.ids = (Set<Long>) reader.readValue();
                        return state;
                    }
                    public void onMessage(HandlerMessage message, HandlerContext<State> context) {
                        State state = context.getBriefcase();
                        state.ids.add(7L);
                        state.position++;
                        buffer.append(state.runCount++);
                    }
                }""";
        assertThat(ReloadComparison.compareSchedules(defineSource(source), List.of(1, 2, 3)))
                .isEqualTo("[1,{'$set':[7]}]");
        try (TestGroup group = new TestGroup(defineSource(source.replace("transient int", "int")))) {
            assertThat(((TaskResult.Failed) group.handle(1)).message()).contains("lose the field 'runCount'");
        }
    }

    static GroupDefinition defineGroup(String members, String statements) {
        return defineSource("""
                import io.postrider.protocol.handler.*; import io.postrider.protocol.value.*; import java.math.*;
                import java.time.*; import java.util.*; import java.util.concurrent.atomic.*; import java.util.stream.*;
                public class Check implements HandlerGroup<Map<String, Object>> {
                    %s
                    public Map<String, Object> createBriefcase(Object params) { return new HashMap<>(); }
                    public void onMessage(HandlerMessage message, HandlerContext<Map<String, Object>> context) {
                        Map<String, Object> state = context.getBriefcase();
                        %s
                    }
                }""".formatted(members, statements));
    }

    private static GroupDefinition defineSource(String source) {
        return JavaHandlerTest.defineSource(source, 60_000);
    }
}
