package io.postrider.protocol.model;

/** The number of messages from the senders of one site. The site is empty for senders that named none. */
public record SiteTraffic(String site, long messageCount) {}
