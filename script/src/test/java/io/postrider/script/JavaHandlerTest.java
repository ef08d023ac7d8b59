package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.handler.HandlerContext;
import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.protocol.handler.HandlerMessage;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

public class JavaHandlerTest {
    private static final String SOURCE = """
            import io.postrider.protocol.handler.*; import java.util.*;
            public class Check implements HandlerGroup<Map<String, Object>> {
                public Map<String, Object> createBriefcase(Object params) { return new LinkedHashMap<>(); }
                public void onMessage(HandlerMessage message, HandlerContext<Map<String, Object>> context) {
                    String command = message.getFields().getString("command");
                    context.getBriefcase().put(command, context.getParams().getInt("limit"));
                    switch (command) {
                        case "throw" -> throw new IllegalStateException("sensor offline");
                        case "loop" -> { while (true) { try { while (true) {} } catch (Throwable ignored) {} } }
                        case "sleep" -> { try { Thread.sleep(600_000); } catch (InterruptedException e) { throw new RuntimeException(e); } }
                        case "recurse" -> onMessage(message, context);
                        case "send" -> context.send("alerts", List.of(message.getSender(), message.getOffset(), context.getMailbox()));
                        case "grow" -> context.getBriefcase().put("large", new byte[10_000]);
                        default -> {}
                    }
                }
            }""";

    public static final class JarGroup implements HandlerGroup<long[]> {
        @Override
        public long[] createBriefcase(Object params) {
            return new long[1];
        }

        @Override
        public void writeBriefcase(long[] briefcase, ValueWriter writer) {
            writer.writeLong(briefcase[0]);
        }

        @Override
        public long[] readBriefcase(ValueReader reader) {
            return new long[] {reader.readLong()};
        }

        @Override
        public void onMessage(HandlerMessage message, HandlerContext<long[]> context) {
            long amount = message.getBodyReader().readLong();
            context.getBriefcase()[0] += amount;
            if (amount < 0) {
                new Semaphore(0).acquireUninterruptibly();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "throw, sensor offline, 8",
        "loop, timeoutMs is 100, 9",
        "sleep, timeoutMs is 100, 10",
        "recurse, stack overflow, 11"
    })
    void failedRunIsRolledBackAndReportedWithItsLine(String command, String expected, int line) {
        try (TestGroup group = new TestGroup(defineSource(SOURCE, expected.contains("timeoutMs") ? 100 : 60_000))) {
            assertThat(group.handle(Map.of("command", command)))
                    .isInstanceOfSatisfying(TaskResult.Failed.class, failure -> {
                        assertThat(failure.message()).contains(expected);
                        assertThat(failure.stack()).contains("Check.onMessage(Check.java:" + line + ")");
                    });
            TaskResult.Committed result = (TaskResult.Committed) group.handle(Map.of("command", "send"));
            assertThat(Values.decode(((Effect.Send) result.effects().getFirst()).body()))
                    .isEqualTo(List.of("sonde-é", 100, "rig/1"));
            assertThat(group.getBriefcase()).isEqualTo(Map.of("send", 85));
        }
    }

    @Test
    void largeBriefcaseCommitsOnlyChangedKeys() {
        try (TestGroup group = new TestGroup(defineSource(SOURCE, 60_000))) {
            group.commit(Map.of("command", "grow"));
            group.simulateMove();
            assertThat(group.commit(Map.of("command", "other")))
                    .usingRecursiveComparison()
                    .isEqualTo(new BriefcaseChange.Patch(
                            false, List.of(new BriefcaseChange.KeyChange("other", Values.encode(85)))));
        }
    }

    @Test
    void workerOutlivesARunThatCannotBeStopped() throws IOException {
        ByteArrayOutputStream jar = new ByteArrayOutputStream();
        String path = JarGroup.class.getName().replace('.', '/') + ".class";
        try (JarOutputStream output = new JarOutputStream(jar);
                InputStream input = ClassLoader.getSystemResourceAsStream(path)) {
            output.putNextEntry(new JarEntry(path));
            input.transferTo(output);
        }
        GroupCode code = new GroupCode(GroupCode.Language.JAVA_JAR, jar.toByteArray(), JarGroup.class.getName(), -1);
        try (TestGroup group = new TestGroup(Fixtures.defineGroup(code, Map.of(), 100))) {
            group.commit(2, 3);
            assertThat(group.handle(-100))
                    .isInstanceOfSatisfying(
                            TaskResult.Failed.class,
                            failure -> assertThat(failure.message()).contains("timed out"));
            group.commit(4);
            group.commit(1);
            assertThat(group.getBriefcase()).isEqualTo(10);
        }
    }

    @Test
    void prepareRefusesInvalidClasses() {
        assertThat(Fixtures.prepare(defineSource("class Check {\n int }", 1000)))
                .startsWith("Check.java:2: ");
        assertThat(Fixtures.prepare(defineSource("class Check {}", 1000))).contains("does not implement");
        assertThat(Fixtures.prepare(defineSource("class Other {}", 1000))).contains("is not in the group's code");
        assertThat(Fixtures.prepare(defineSource(SOURCE.replace("public void", "int count; public void"), 1000)))
                .contains("non-final field 'count'");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void taskEndsAfterTheRunThatReachesMaxEffectBytes(boolean isJava) {
        GroupDefinition definition = isJava
                ? defineSource(SOURCE, 60_000)
                : Fixtures.defineGroup("{ onMessage(message, ctx) { ctx.send('alerts', 1); } }");
        try (TestGroup group = new TestGroup(definition)) {
            group.maxEffectBytes = 32;

            assertThat(group.handle(Map.of("command", "send"), Map.of("command", "send")))
                    .isInstanceOfSatisfying(
                            TaskResult.Committed.class,
                            result -> assertThat(result.effects()).hasSize(1));
        }
    }

    static GroupDefinition defineSource(String source, int timeoutMs) {
        GroupCode code =
                new GroupCode(GroupCode.Language.JAVA_SOURCE, source.getBytes(StandardCharsets.UTF_8), "Check", -1);
        return Fixtures.defineGroup(code, Map.of("limit", 85), timeoutMs);
    }
}
