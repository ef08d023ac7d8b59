package io.postrider.bench.mailbox;

import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.Values;
import io.postrider.script.resource.TextResources;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** Loads the benchmarks' handler groups from the resource directory {@code io/postrider/bench/groups}. */
public final class Groups {
    private Groups() {}

    /** Defines the group in the file {@code name}.js. */
    public static GroupSpec defineGroup(String name, Map<String, ?> params) {
        return defineGroup(name, name + ".js", params);
    }

    /** Defines a group from a JavaScript or Java source file. */
    public static GroupSpec defineGroup(String name, String fileName, Map<String, ?> params) {
        String className = fileName.endsWith(".java") ? fileName.replace(".java", "") : "";
        return createSpec(name, readSource(fileName), className, params);
    }

    /** Defines the group in the file {@code name}.js, with code that differs for each {@code revision}. */
    public static GroupSpec defineRevision(String name, long revision) {
        String source = readSource(name + ".js").replaceFirst("\\{", "{ revision: " + revision + ",");
        return createSpec(name, source, "", Map.of());
    }

    private static GroupSpec createSpec(String name, String source, String className, Map<String, ?> params) {
        // Like the console's defineGroup, this declares only the handlers that exist.
        int handlerMask = Handler.ATTACH.getMask()
                | Handler.MESSAGE.getMask()
                | (source.contains("onTimer(") ? Handler.TIMER.getMask() : 0)
                | (source.contains("onArrival(") ? Handler.ARRIVAL.getMask() : 0)
                | (source.contains("onFailover(") ? Handler.FAILOVER.getMask() : 0);
        GroupCode.Language language =
                className.isEmpty() ? GroupCode.Language.JAVASCRIPT : GroupCode.Language.JAVA_SOURCE;
        GroupCode code = new GroupCode(language, source.getBytes(StandardCharsets.UTF_8), className, handlerMask);
        return new GroupSpec(name, code, Values.encode(params), null, 0);
    }

    private static String readSource(String fileName) {
        return TextResources.readText("/io/postrider/bench/groups/" + fileName);
    }
}
