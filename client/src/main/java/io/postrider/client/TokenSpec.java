package io.postrider.client;

import java.util.List;

/**
 * A device token to issue.
 *
 * @param send globs of the mailboxes to which the device may send
 * @param subscribe globs of the mailboxes that the device may read
 */
public record TokenSpec(String name, List<String> send, List<String> subscribe) {}
