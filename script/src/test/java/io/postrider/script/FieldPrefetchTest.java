package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.TaskResult;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The binding reads the fields of briefcases before their tasks start. That must neither throw nor call a getter. */
class FieldPrefetchTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ctx.briefcase = null",
                "ctx.briefcase = undefined",
                "ctx.briefcase = new Map()",
                "delete ctx.briefcase.size",
                "ctx.briefcase['__define' + 'Getter__']('size', this.fail)",
                "ctx.briefcase = Object.create(this.base)",
                "Object.setPrototypeOf(ctx.briefcase, this.base); delete ctx.briefcase.size",
                "Object['setProto' + 'typeOf'](ctx.briefcase, this.base); delete ctx.briefcase.size",
                "ctx.briefcase['__pro' + 'to__'] = this.base; delete ctx.briefcase.size"
            })
    void laterRunsSucceedAfterTheBriefcaseChangesItsType(String statements) {
        String source = """
                {
                  base: { get size() { throw new Error('the getter was called'); } },
                  fail() { throw new Error('the getter was called'); },
                  createBriefcase: () => ({ size: 0.5 }),
                  onMessage({ body }, ctx) { if (body === 1) { %s; } else if (body === 2) ctx.briefcase = 'ok'; },
                }""".formatted(statements);
        try (TestGroup group = new TestGroup(source)) {
            group.commit(0);
            // A run that leaves an unstorable briefcase may fail for that reason.
            TaskResult result = group.handleOne(1, false);
            if (result instanceof TaskResult.Failed failed) {
                assertThat(failed.message()).contains("is not an ordinary data property");
                return;
            }
            assertThat(group.handleOne(0, false)).isNull();
            group.commit(2);
            assertThat(group.getBriefcase()).isEqualTo("ok");
        }
    }
}
