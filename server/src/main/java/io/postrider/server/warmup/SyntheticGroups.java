package io.postrider.server.warmup;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.Values;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The groups and bodies of a {@link SyntheticLoad}. They use the common types of values, timers and effects, and bodies of two
 * shapes that all groups read, so that the binding's optimized code covers these cases. The busiest mailbox's
 * digests grow into a paged array, and its ranges into a paged map.
 */
final class SyntheticGroups {
    static final String OUTPUT_MAILBOX = "output";

    /** One of this many bodies causes an output. */
    static final int BODY_COUNT = 32;

    static final List<GroupDefinition> DEFINITIONS = List.of(
            createDefinition("monitor", Handler.MESSAGE.getMask() | Handler.TIMER.getMask(), """
            {
              createBriefcase: () => ({ state: 'new', count: 0, tickCount: 0, sum: 0.5, lastMs: 0, isLarge: false }),
              onMessage(message, ctx) {
                const { kind, index, level, timeMs, detail } = message.body;
                const { briefcase, params } = ctx;
                briefcase.state = kind;
                briefcase.sum += level;
                briefcase.lastMs = ctx.nowMs;
                briefcase.isLarge = detail.length > 16;
                if (briefcase.count++ === 0) ctx.setTimer('tick', params.tickMs, { repeat: true });
                ctx.setTimer('silence', 60000);
                if (index === 0) ctx.send(params.output, { kind, count: briefcase.count, level, timeMs });
              },
              onTimer(name, ctx) {
                ctx.briefcase.tickCount++;
                ctx.briefcase.lastMs = Date.now();
              },
            }
            """),
            createDefinition("digest", Handler.MESSAGE.getMask(), """
            {
              createBriefcase: () => ({ count: 0, digests: [0, 0, 0, 0] }),
              onMessage(message, ctx) {
                const { kind, index, level, timeMs, detail } = message.body;
                const { digests } = ctx.briefcase;
                const slot = ctx.briefcase.count++ % 4096;
                while (digests.length <= slot) digests.push(0);
                digests[slot] = Math.imul(digests[slot] ^ (kind.length + index + level + timeMs + detail.length), 16777619);
              },
            }
            """),
            createDefinition("ranges", Handler.MESSAGE.getMask(), """
            {
              createBriefcase: () => ({ count: 0, ranges: new Map() }),
              onMessage(message, ctx) {
                const { index, timeMs } = message.body;
                const key = ctx.briefcase.count++ % 256;
                const range = ctx.briefcase.ranges.get(key);
                if (range === undefined) ctx.briefcase.ranges.set(key, { index, first: timeMs, last: timeMs });
                else range.last = timeMs;
              },
            }
            """));

    private static final int TICK_MS = 200;

    private SyntheticGroups() {}

    static byte[] createBody(int index) {
        Map<String, Object> body = new TreeMap<>(Map.of(
                "kind", index % 3 == 0 ? "probe" : "result",
                "index", index,
                "level", index % 2 == 0 ? index : index + 0.5,
                "timeMs", 1_800_000_000_000L + index,
                "detail", index % 5 == 0 ? new byte[4 * index] : "x".repeat(4 * index)));
        if (index >= BODY_COUNT * 3 / 4) {
            body.put("isLast", index == BODY_COUNT - 1);
        }
        return Values.encode(body);
    }

    private static GroupDefinition createDefinition(String name, int handlerMask, String source) {
        GroupCode code =
                new GroupCode(GroupCode.Language.JAVASCRIPT, source.getBytes(StandardCharsets.UTF_8), "", handlerMask);
        return new GroupDefinition(
                name,
                code.computeHash(),
                code,
                Values.encode(new TreeMap<>(Map.of("output", OUTPUT_MAILBOX, "tickMs", TICK_MS))),
                GroupSpec.ErrorPolicy.SUSPEND,
                Limits.DEFAULT.handlerTimeoutMs());
    }
}
