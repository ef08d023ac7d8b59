package io.postrider.protocol.runtime;

import java.util.HexFormat;
import java.util.List;

/**
 * What a device's token permits. It does not include the secret.
 *
 * @param name the owner of the token's channels and subscriptions; a replacement token takes the same name
 * @param send globs of the mailboxes to which the device may send
 * @param subscribe globs of the mailboxes that the device may read
 */
public record DeviceToken(long id, String name, List<String> send, List<String> subscribe, long issuedAtMs) {
    /** The token in {@code device.json}. */
    public static final DeviceToken SHARED = new DeviceToken(0, "device", List.of("*"), List.of("*"), 0);

    public String formatId() {
        return HexFormat.of().toHexDigits(id);
    }
}
