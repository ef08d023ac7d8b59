package io.postrider.bench.device;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Test rigs that each send a fixed series of messages to {@code rig/<index>}.
 *
 * <p>The bodies are {@code {kind: 'probe', celsius}}, {@code {kind: 'test', name, passed}} and {@code {kind: 'alarm',
 * name}}. A rig's last message is {@code {kind: 'done'}}, unless the rig goes silent halfway.
 */
public record DeviceFleet(long seed, int rigCount, int siteCount, int messagesPerRig) {
    public String getMailbox(int rig) {
        return "rig/" + rig;
    }

    public int getSiteIndex(int rig) {
        return rig % siteCount;
    }

    public int getMessageCount(int rig) {
        return new DeviceModel(seed).getDefect(rig) == DeviceModel.Defect.SILENT ? messagesPerRig / 2 : messagesPerRig;
    }

    /** Returns a message body, for a {@code sequence} from 1 to {@link #getMessageCount}. */
    public Map<String, Object> createBody(int rig, int sequence) {
        if (sequence == messagesPerRig) {
            return Map.of("kind", "done");
        }
        DeviceModel model = new DeviceModel(seed);
        DeviceModel.Kind kind = model.getKind(rig, sequence);
        Map<String, Object> body = new LinkedHashMap<>();
        body.put("kind", kind.getLabel());
        switch (kind) {
            case PROBE -> body.put("celsius", model.getValue(rig, sequence));
            case TEST -> {
                body.put("name", "step-" + sequence);
                body.put("passed", model.getValue(rig, sequence) == 0);
            }
            case ALARM -> body.put("name", "soak-timer");
        }
        return body;
    }
}
