import io.postrider.protocol.handler.HandlerContext;
import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.protocol.handler.HandlerMessage;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.ValueReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The Java form of the tracer in groups.js. The workload substitutes the value of {@code VERSION}. */
public final class Tracer implements HandlerGroup<Map<String, Number>> {
    private static final int VERSION = 1;

    @Override
    public Map<String, Number> createBriefcase(Object params) {
        return new LinkedHashMap<>(Map.of("runCount", 0, "chain", 0, "migrationCount", 0));
    }

    @Override
    public Map<String, Number> migrateBriefcase(ValueReader reader) {
        Map<String, Number> briefcase = readBriefcase(reader);
        briefcase.put("migrationCount", briefcase.get("migrationCount").intValue() + 1);
        return briefcase;
    }

    @Override
    public void onAttach(HandlerContext<Map<String, Number>> context) {
        traceRun(context, "attach", Map.of());
        if (context.getParams().hasField("sites")) {
            context.setTimer("tick-1", 500, false);
            context.setTimer("periodic", 400, true);
        }
    }

    @Override
    public void onMessage(HandlerMessage message, HandlerContext<Map<String, Number>> context) {
        long sequence = message.getSequence();
        Map<String, Object> details = Map.of(
                "body", message.getBody(),
                "sender", message.getSender(),
                "sequence", sequence,
                "offset", message.getOffset());
        traceRun(context, "message", details);
        if (context.getParams().hasField("sites")) {
            if (sequence % 2 == 1) {
                context.setTimer("watchdog", 20, false);
            } else {
                context.cancelTimer("watchdog");
            }
        }
        if (context.getParams().hasField("failurePeriod")
                && sequence % context.getParams().getInt("failurePeriod") == 0) {
            throw new IllegalStateException("permanent failure");
        }
        double sample = Math.random();
        while (sample < 0.00001) {
            Thread.onSpinWait();
        }
        if (sample < 0.0005) {
            throw new IllegalStateException("transient failure");
        }
    }

    @Override
    public void onTimer(String timer, HandlerContext<Map<String, Number>> context) {
        traceRun(context, "timer", Map.of("timer", timer));
        if (!timer.startsWith("tick-")) {
            return;
        }
        context.log(timer + " " + context.getBriefcase().get("chain"));
        context.setTimer("tick-" + (Integer.parseInt(timer.substring(5)) + 1), 500, false);
        if (Math.random() < 0.05 && context.getNowMs() < context.getParams().getLong("endMs")) {
            List<?> sites = (List<?>) context.getParams().seekField("sites").readValue();
            String site = (String) sites.get((int) (Math.random() * sites.size()));
            context.moveMailbox(context.getMailbox(), Target.ofSite(site));
        }
    }

    @Override
    public void onArrival(HandlerContext<Map<String, Number>> context) {
        traceRun(context, "arrival", Map.of());
    }

    @Override
    public void onFailover(HandlerContext<Map<String, Number>> context) {
        traceRun(context, "failover", Map.of());
    }

    @Override
    public void onDetach(HandlerContext<Map<String, Number>> context) {
        traceRun(context, "detach", Map.of());
    }

    private static void traceRun(HandlerContext<Map<String, Number>> context, String kind, Map<String, ?> details) {
        int nonce = (int) (Math.random() * 1e9);
        Map<String, Number> briefcase = context.getBriefcase();
        briefcase.put("runCount", briefcase.get("runCount").intValue() + 1);
        briefcase.put("chain", (briefcase.get("chain").longValue() * 48271 + nonce) % 2147483647);
        Map<String, Object> run = new LinkedHashMap<>(briefcase);
        run.put("mailbox", context.getMailbox());
        run.put("group", context.getParams().getString("group"));
        run.put("version", VERSION);
        run.put("node", context.getLocation().getName());
        run.put("nowMs", context.getNowMs());
        run.put("nonce", nonce);
        run.put("kind", kind);
        run.putAll(details);
        context.send(context.getParams().getString("relay"), run);
    }
}
