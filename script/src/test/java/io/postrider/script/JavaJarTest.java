package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.model.GroupCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A jar with several classes, a library and resources gives the results of plain Java. */
class JavaJarTest {
    @TempDir
    Path directory;

    @Test
    void inheritedAndLibraryConstantsKeepTheirIdentity() throws IOException {
        GroupDefinition definition = defineJar("", """
                state.putIfAbsent("stored", List.of(INHERITED, common.Library.findCurve()));
                List<?> stored = (List<?>) state.get("stored");
                state.put("identical", List.of(stored.get(0) == INHERITED, stored.get(1) == common.Library.findCurve()));""");
        assertThat(ReloadComparison.compareSchedules(definition, List.of(1, 2))).contains("'identical':[true,true]");
        try (TestGroup source = new TestGroup(definition);
                TestGroup destination = new TestGroup(definition)) {
            source.commit(1);
            destination.replaceBriefcase(source.getCommittedBriefcase());
            destination.commit(2);
            assertThat(destination.getBriefcaseJson()).contains("'identical':[true,true]");
        }
    }

    @Test
    void changeOfAnInheritedConstantFailsTheCommit() throws IOException {
        try (TestGroup group = new TestGroup(defineJar("", "INHERITED.add(1);"))) {
            assertThat(group.handle(1))
                    .isInstanceOfSatisfying(
                            TaskResult.Failed.class,
                            failure -> assertThat(failure.message()).contains("lab.Defaults.INHERITED"));
        }
    }

    @Test
    void mutableObjectOfALibraryIsStoredAsACopy() throws IOException {
        try (TestGroup group = new TestGroup(defineJar("", """
                if (state.putIfAbsent("counts", common.Library.DEFAULTS) instanceof Map counts) counts.put("count", 1);
                state.put("librarySize", common.Library.DEFAULTS.size());"""))) {
            group.commit(1);
            group.simulateMove();
            group.commit(2);
            assertThat(group.getBriefcaseJson()).isEqualTo("{'counts':{'count':1},'librarySize':0}");
        }
    }

    @Test
    void referenceThatNeverRunsDoesNotChangeAConstant() throws IOException {
        assertLimitIsInitialized("if (message == null) state.put(\"limit\", Alarm.LIMIT);");
    }

    @Test
    void stateInAnObjectOfAJarsLibraryFailsTheCommit() throws IOException {
        assertLibraryCounterFails("++Totals.COUNTER.count");
    }

    @Test
    @ExpectedToFail(value = "K18", withExceptions = AssertionError.class)
    void privateStateInAnObjectOfAJarsLibraryFailsTheCommit() throws IOException {
        assertLibraryCounterFails("Totals.COUNTER.nextId()");
    }

    private void assertLibraryCounterFails(String expression) throws IOException {
        try (TestGroup group = new TestGroup(defineJar(
                "class Totals { static final common.Library COUNTER = new common.Library(); }",
                "state.put(\"count\", " + expression + ");"))) {
            assertThat(group.handle(1)).isInstanceOf(TaskResult.Failed.class);
        }
    }

    @Test
    void servicesAndResourcesAreVisible() throws IOException {
        try (TestGroup group = new TestGroup(defineJar("", """
                state.put("ruleCount", ServiceLoader.load(Runnable.class).stream().count());
                state.put("max", ResourceBundle.getBundle("limits").getString("max"));
                state.put("hasUrl", Check.class.getResource("/limits.properties") != null);"""))) {
            group.commit(1);
            assertThat(group.getBriefcaseJson()).isEqualTo("{'ruleCount':1,'max':'85','hasUrl':true}");
        }
    }

    @Test
    void classesAreInitializedInTheOrderOfTheirUse() throws IOException {
        assertLimitIsInitialized("Unit.load();");
    }

    @Test
    void fieldOfALibraryEnumKeepsItsIdentity() throws IOException {
        assertConditionAfterReload("common.Library.Kind.LINEAR.curve", "stored == common.Library.Kind.LINEAR.curve");
    }

    @Test
    void fieldOfALibraryRecordKeepsItsIdentity() throws IOException {
        assertConditionAfterReload("common.Library.PROFILE.curve()", "stored == common.Library.PROFILE.curve()");
    }

    @Test
    void stringOfALibraryKeepsItsIdentity() throws IOException {
        assertConditionAfterReload("common.Library.IDLE", "common.Library.isIdle(stored)");
    }

    /** Stores {@code value}, and evaluates {@code condition} after another group has loaded it as {@code stored}. */
    private void assertConditionAfterReload(String value, String condition) throws IOException {
        GroupDefinition definition = defineJar("", """
                state.putIfAbsent("stored", %s);
                Object stored = state.get("stored");
                state.put("results", state.getOrDefault("results", "") + " " + (%s));""".formatted(value, condition));
        try (TestGroup source = new TestGroup(definition);
                TestGroup destination = new TestGroup(definition)) {
            source.commit(1);
            destination.replaceBriefcase(source.getCommittedBriefcase());
            destination.commit(2);
            assertThat(destination.getBriefcaseJson()).contains("'results':' true true'");
        }
    }

    private void assertLimitIsInitialized(String firstStatement) throws IOException {
        try (TestGroup group =
                new TestGroup(defineJar("""
                class Sensor { static final double RANGE = Math.abs(2); static final List<Double> LIMITS = List.of(Alarm.LIMIT); }
                class Alarm { static final double LIMIT = Sensor.RANGE * 0.75; }
                class Unit { static { Defaults.INHERITED.add(1); } static void load() {} }""", firstStatement + "state.put(\"limits\", Sensor.LIMITS);"))) {
            group.commit(1);
            assertThat(group.getBriefcaseJson()).isEqualTo("{'limits':[1.5]}");
        }
    }

    private GroupDefinition defineJar(String otherClasses, String statements) throws IOException {
        Path handler = Files.writeString(directory.resolve("Check.java"), """
                package lab;
                import io.postrider.protocol.handler.*; import java.util.*;
                interface Defaults { List<Object> INHERITED = new ArrayList<>(); }
                %s
                public class Check implements HandlerGroup<Map<String, Object>>, Defaults {
                    public Map<String, Object> createBriefcase(Object params) { return new HashMap<>(); }
                    public void onMessage(HandlerMessage message, HandlerContext<Map<String, Object>> context) {
                        Map<String, Object> state = context.getBriefcase();
                        %s
                    }
                }""".formatted(otherClasses, statements));
        Path library = Files.writeString(directory.resolve("Library.java"), """
                package common;
                import java.util.*;
                public class Library implements Runnable {
                    private static final ThreadLocal<String> BUFFER = new ThreadLocal<>();
                    private static final Map<String, List<Long>> CURVES = Map.of("default", List.of(1L, 2L));
                    public static List<Long> findCurve() { return CURVES.get("default"); }
                    public static final Map<String, Object> DEFAULTS = new HashMap<>();
                    public record Profile(List<Integer> curve) {}
                    public static final Profile PROFILE = new Profile(List.of(1, 2, 3));
                    public enum Kind { LINEAR; public final List<Integer> curve = List.of(4, 5); }
                    public static final String IDLE = "idle";
                    public static boolean isIdle(Object phase) { return phase == IDLE; }
                    public int count;
                    private int lastId;
                    public int nextId() { return ++lastId; }
                    public void run() {}
                }""");
        Path content = directory.resolve("content");
        Files.writeString(
                Files.createDirectories(content.resolve("META-INF/services")).resolve("java.lang.Runnable"),
                "common.Library");
        Files.writeString(content.resolve("limits.properties"), "max=85");
        Path jar = directory.resolve("check.jar");
        runTool("javac", "-proc:none", "-d", content.toString(), handler.toString(), library.toString());
        runTool("jar", "cf", jar.toString(), "-C", content.toString(), ".");
        return Fixtures.defineGroup(
                new GroupCode(GroupCode.Language.JAVA_JAR, Files.readAllBytes(jar), "lab.Check", -1), Map.of(), 60_000);
    }

    private static void runTool(String name, String... arguments) {
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
