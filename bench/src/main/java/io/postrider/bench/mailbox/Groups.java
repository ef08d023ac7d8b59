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
    private static final String DIRECTORY = "/io/postrider/bench/groups/";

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
        return defineRevision(name, name + ".js", revision, Map.of());
    }

    public static GroupSpec defineRevision(String name, String fileName, long revision, Map<String, ?> params) {
        String source = readSource(fileName).replaceFirst("\\{", "{ revision: " + revision + ",");
        return createSpec(name, source, "", params);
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
        String source = TextResources.readText(DIRECTORY + fileName);
        if (!source.contains("this.digest")) {
            return source;
        }
        // Joins the members of the two object expressions.
        return source.substring(0, source.lastIndexOf('}'))
                + TextResources.readText(DIRECTORY + "digests.js").substring(1);
    }
}
