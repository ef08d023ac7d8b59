package io.postrider.bench.history;

import com.fasterxml.jackson.databind.JsonNode;

/** One line of a history. A field that the line's type lacks is empty, zero or false. */
record Event(
        String type,
        String mailbox,
        int device,
        long sequence,
        boolean retryable,
        long epoch,
        String group,
        String handler,
        String machine,
        long run,
        long token,
        long previousToken) {
    /** A sender and mailbox pair. */
    record Channel(String mailbox, int device) {}

    /** A group on one mailbox. */
    record Attachment(String mailbox, String group) {}

    static Event fromJson(JsonNode line) {
        return new Event(
                line.path("type").asText(),
                line.path("mailbox").asText(),
                line.path("device").asInt(),
                line.path("sequence").asLong(),
                line.path("retryable").asBoolean(),
                line.path("epoch").asLong(),
                line.path("group").asText(),
                line.path("handler").asText(),
                line.path("machine").asText(),
                line.path("run").asLong(),
                line.path("token").asLong(),
                line.path("previousToken").asLong());
    }

    boolean hasType(String name) {
        return type.equals(name);
    }

    boolean isMessageRun() {
        return hasType("run") && handler.equals("onMessage");
    }

    Channel getChannel() {
        return new Channel(mailbox, device);
    }

    Attachment getAttachment() {
        return new Attachment(mailbox, group);
    }
}
