package io.postrider.core.mailbox;

import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Handler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * Finds the code that declares every handler, as that of the Java client does, but cannot have timers because it never names them.
 * Appliers depend on the result, so another rule needs a new format.
 */
final class TimerScan {
    private static final int MAX_EXPANDED_BYTES = 64 << 20;
    private static final Map<GroupCode, Boolean> RESULTS = Collections.synchronizedMap(new WeakHashMap<>());

    private TimerScan() {}

    static boolean mayUseTimers(GroupCode code) {
        if (code.handlerMask() != Handler.ALL_MASK) {
            return code.hasHandler(Handler.TIMER);
        }
        Boolean result = RESULTS.get(code);
        if (result == null) {
            // computeIfAbsent would block other event loops during the scan.
            result = code.language() == GroupCode.Language.JAVA_JAR
                    ? scanJar(code.content())
                    : scanBytes(code.content());
            RESULTS.put(code, result);
        }
        return result;
    }

    private static boolean scanJar(byte[] jar) {
        int remainingBytes = MAX_EXPANDED_BYTES;
        try (ZipInputStream stream = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = stream.getNextEntry(); entry != null; entry = stream.getNextEntry()) {
                byte[] content = stream.readNBytes(remainingBytes + 1);
                remainingBytes -= content.length;
                // A worker ignores the jar's copy of the API.
                if (remainingBytes < 0
                        || (!entry.getName().startsWith("io/postrider/protocol/") && scanBytes(content))) {
                    return true;
                }
            }
            return false;
        } catch (IOException | IllegalArgumentException _) {
            // No worker can load such a jar, and its group is suspended.
            return true;
        }
    }

    private static boolean scanBytes(byte[] content) {
        String text = new String(content, StandardCharsets.ISO_8859_1);
        return text.contains("onTimer") || text.contains("setTimer");
    }
}
