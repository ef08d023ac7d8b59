package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The binding skips the parts of a message that a handler cannot read. No handler may notice that. */
class ProjectionTest {
    /** More than the uses after which the binding compiles the reader of an object's shape. */
    private static final int MESSAGE_COUNT = 40;

    @Test
    void everyWayToReadAnObjectBodySeesItsStrings() {
        checkResults(
                Map.of("text", "ok"),
                "(message, ctx) { ctx.briefcase = message.body.text; }",
                "(message, ctx) { const body = message.body; const { text } = body; ctx.briefcase = text; }",
                "(message, ctx) { const { body } = message; ctx.briefcase = body.text; }",
                "(message, ctx) { const alias = message; ctx.briefcase = alias.body.text; }",
                "(message, ctx) { ctx.briefcase = arguments[0].body.text; }",
                "(message, ctx) { ctx.briefcase = m\\u0065ssage.body.text; }",
                "(message, ctx) { ctx.briefcase = message.valueOf().body.text; }",
                "({ body }, ctx, key = 'text') { ctx.briefcase = body[key]; }",
                "({ body }, ctx) { ctx.briefcase = { ...body }.text; }",
                "({ sender }, ctx) { ctx.briefcase = sender === 'sonde-é' ? 'ok' : sender; }");
    }

    @Test
    void everyWayToReadAnArrayBodySeesItsElements() {
        checkResults(
                List.of(new byte[] {7}, "ok"),
                "({ body }, ctx) { ctx.briefcase = body.length === 2 && body[1]; }",
                "({ body }, ctx) { ctx.briefcase = body[0][0] === 7 && 'ok'; }",
                "({ body }, ctx) { ctx.briefcase = body.at(-1); }");
    }

    @Test
    void aMethodThatGetsTheMessageSeesItsSender() {
        String reader = "read({ sender }, ctx) { ctx.briefcase = sender === 'sonde-é' ? 'ok' : sender; }";
        checkResults(
                Map.of("text", "ok"),
                "(message, ctx) { this.read(message, ctx); }, " + reader,
                "(message, ctx) { this.pass(message, ctx); }, pass(m, ctx) { this.read(m, ctx); }, " + reader,
                "(message, ctx) { this.read(this.pass(message), ctx); }, pass(m) { return m; }, " + reader,
                "(message, ctx) { this.skip(message, this.read(message, ctx)); }, skip(m) {}, " + reader,
                "(message, ctx) { this.pass(message, ctx); }, pass(m, ctx, n = 5) { if (n) this.pass(m, ctx, n - 1); else this.read(m, ctx); }, "
                        + reader,
                "(message, ctx) { ({ run() { this.read(message, ctx); }, " + reader + " }).run(); }, read(m) {}",
                "(message, ctx) { ({ this: { " + reader + " } }). this.read(message, ctx); }, read(m) {}",
                "(message, ctx) { this.read(message, ctx); }, read({ body }, ctx) { ctx.briefcase = body.text; }");
    }

    private static void checkResults(Object body, String... handlers) {
        for (String handler : handlers) {
            try (TestGroup group = new TestGroup("{ onMessage" + handler + " }")) {
                group.commit(Collections.nCopies(MESSAGE_COUNT, body).toArray());
                assertThat(group.getBriefcase()).as(handler).isEqualTo("ok");
            }
        }
    }
}
