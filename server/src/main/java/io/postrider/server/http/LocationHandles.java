package io.postrider.server.http;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.routing.Locator;
import io.postrider.transport.TokenSigner;
import java.nio.charset.StandardCharsets;

/**
 * Lets a client remember the location of a mailbox, so that a node that is cut off from the directory can serve it. The text is
 * signed, because tokens permit names and all requests share the cache. Use it only on the gateway's loop.
 */
record LocationHandles(TokenSigner signer, Locator locator) {
    /** Returns an empty text if the location is not cached. */
    String formatLocation(String mailbox, long mailboxId) {
        MailboxLocation location = locator.getCachedLocation(mailbox);
        return location == null || location.mailboxId() != mailboxId ? "" : formatText(mailbox, location);
    }

    /** Returns the successor of {@code text}, or an empty text if that is empty or current. */
    String formatUpdate(String mailbox, long mailboxId, String text) {
        String current = text.isEmpty() ? "" : formatLocation(mailbox, mailboxId);
        return current.equals(text) ? "" : current;
    }

    /** Ignores a {@code text} that no node has returned for this mailbox. */
    void adoptLocation(String mailbox, long mailboxId, String text) {
        String[] parts = text.split("\\.", 3);
        try {
            if (parts.length == 3) {
                var location = new MailboxLocation(mailboxId, Integer.parseInt(parts[0]), Long.parseLong(parts[1]));
                if (!location.equals(locator.getCachedLocation(mailbox))
                        && TokenSigner.areEqual(formatText(mailbox, location), text)) {
                    locator.suggestLocation(mailbox, location);
                }
            }
        } catch (NumberFormatException _) {
            // Ignored like a wrong signature.
        }
    }

    private String formatText(String mailbox, MailboxLocation location) {
        String text = location.shardId() + "." + location.epoch();
        byte[] content = (text + "." + location.mailboxId() + "." + mailbox).getBytes(StandardCharsets.UTF_8);
        return text + "." + signer.computeSignature("LOCATION", Slice.of(content));
    }
}
