import io.postrider.protocol.handler.HandlerContext;
import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.protocol.handler.HandlerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The Java form of the tally in groups.js, without buckets. The padding makes it commit by top-level key. */
public final class Tally implements HandlerGroup<Map<String, Object>> {
    @Override
    public Map<String, Object> createBriefcase(Object params) {
        return new LinkedHashMap<>(Map.of(
                "count", 0,
                "senders", new LinkedHashMap<>(),
                "nonces", new ArrayList<>(),
                "padding", ".".repeat(5000)));
    }

    @Override
    @SuppressWarnings("unchecked")
    public void onMessage(HandlerMessage message, HandlerContext<Map<String, Object>> context) {
        Map<String, Object> briefcase = context.getBriefcase();
        Map<String, Number> state = ((Map<String, Map<String, Number>>) briefcase.get("senders"))
                .computeIfAbsent(message.getSender(), _ -> new LinkedHashMap<>(Map.of("count", 0, "digest", 0)));
        long term = message.getFields().getLong("instance") * 1000003
                + message.getFields().getLong("index") * 7
                + message.getSequence();
        state.put("count", state.get("count").intValue() + 1);
        state.put("digest", (state.get("digest").longValue() * 48271 + term) % 2147483647);
        int count = ((Number) briefcase.get("count")).intValue();
        briefcase.put("count", count + 1);
        if (count % context.getParams().getInt("noncePeriod") == 0) {
            ((List<Number>) briefcase.get("nonces")).add((int) (Math.random() * 1e9));
        }
    }
}
