package io.postrider.protocol.calls;

import io.postrider.protocol.model.MailboxLocation;
import org.jspecify.annotations.Nullable;

/**
 * One mailbox of a bulk call.
 *
 * @param location where a listing found it, or null if it is given by name
 * @param optional whether the call skips it if it does not exist
 */
record SelectedMailbox(String name, @Nullable MailboxLocation location, boolean optional) {}
