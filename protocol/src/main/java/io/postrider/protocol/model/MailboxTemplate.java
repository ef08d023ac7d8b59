package io.postrider.protocol.model;

/**
 * Creates each missing mailbox that matches a glob, when a sender opens a channel to it.
 *
 * @param spec has the glob as its name
 * @param isAtSenderSite whether the sender's site replaces the labels of the target, if it has one with a live node
 */
public record MailboxTemplate(MailboxSpec spec, boolean isAtSenderSite) {
    public String getGlob() {
        return spec.name();
    }
}
