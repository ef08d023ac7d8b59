package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Uncertainty;
import java.util.List;
import org.junit.jupiter.api.Test;

class UncertaintyTest {
    @Test
    void javaScriptHandlerSeesItOnlyInItsExpiration() {
        try (TestGroup group = new TestGroup("""
                { createBriefcase: () => [],
                  onTimer: (name, ctx) => ctx.briefcase.push(`${name} ${ctx.uncertainty}`),
                  onMessage: (message, ctx) => ctx.briefcase.push(`${ctx.uncertainty}`) }""")) {
            runEvents(group);
            assertThat(group.getBriefcase()).isEqualTo(List.of("heartbeat stalledRelay", "null", "heartbeat null"));
        }
    }

    @Test
    void javaHandlerSeesItOnlyInItsExpiration() {
        try (TestGroup group = new TestGroup(JavaHandlerTest.defineSource("""
                import io.postrider.protocol.handler.*; import java.util.*;
                public class Check implements HandlerGroup<List<String>> {
                    public List<String> createBriefcase(Object params) { return new ArrayList<>(); }
                    public void onTimer(String name, HandlerContext<List<String>> context) {
                        context.getBriefcase().add(name + " " + context.getUncertainty());
                    }
                    public void onMessage(HandlerMessage message, HandlerContext<List<String>> context) {
                        context.getBriefcase().add(context.getUncertainty().name());
                    }
                }""", 60_000))) {
            runEvents(group);
            assertThat(group.getBriefcase()).isEqualTo(List.of("heartbeat STALLED_RELAY", "NONE", "heartbeat NONE"));
        }
    }

    private static void runEvents(TestGroup group) {
        group.expireTimer(Uncertainty.STALLED_RELAY);
        group.commit(0);
        group.expireTimer(Uncertainty.NONE);
    }
}
