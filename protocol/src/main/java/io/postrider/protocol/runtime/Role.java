package io.postrider.protocol.runtime;

/** What an authenticated connection may do. Each role includes the rights of those before it. */
public enum Role {
    DEVICE,
    OPERATOR,
    NODE
}
