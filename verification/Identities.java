import io.postrider.protocol.handler.HandlerContext;
import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.protocol.handler.HandlerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Each body is a list of integers. The digest covers classes, aliases, constants and iteration order. */
public final class Identities implements HandlerGroup<Map<String, Object>> {
    private static final List<String> IDLE = List.of("idle");
    private static final List<String> HEATING = List.of("heating");

    @Override
    public Map<String, Object> createBriefcase(Object params) {
        return new HashMap<>(Map.of("digest", 0L, "seen", new HashSet<>(), "latest", new ArrayList<>()));
    }

    @Override
    @SuppressWarnings("unchecked")
    public void onMessage(HandlerMessage message, HandlerContext<Map<String, Object>> context) {
        Map<String, Object> briefcase = context.getBriefcase();
        Set<Long> seen = (Set<Long>) briefcase.get("seen");
        for (int number : (List<Integer>) message.getBody()) {
            long key = number / 100 % context.getParams().getInt("entryCount");
            List<Long> entry = (List<Long>) briefcase.computeIfAbsent("entry-" + key, _ -> new ArrayList<>());
            List<Long> latest = (List<Long>) briefcase.get("latest");
            switch (number % 5) {
                case 0 -> briefcase.put("phase", key % 2 == 0 ? IDLE : HEATING);
                case 1 -> briefcase.put("latest", entry);
                case 2 -> latest.add(key);
                case 3 -> seen.add(key);
                default -> seen.remove(key);
            }
            List<Object> observations = List.of(
                    briefcase.get("phase") == HEATING, latest == entry, entry.contains(key), seen.toString());
            long digest = (Long) briefcase.get("digest") * 48271 + observations.hashCode();
            briefcase.put("digest", Math.floorMod(digest, 2147483647L));
        }
    }
}
