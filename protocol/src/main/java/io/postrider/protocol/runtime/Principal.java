package io.postrider.protocol.runtime;

import org.jspecify.annotations.Nullable;

/** The authenticated sender of a request. {@code token} is present exactly for {@link Role#DEVICE}. */
public record Principal(Role role, @Nullable DeviceToken token) {
    /** The owner of what operators and nodes open. */
    public static final String OPERATOR_NAME = "operator";

    public static final Principal SHARED_DEVICE = new Principal(Role.DEVICE, DeviceToken.SHARED);
    public static final Principal OPERATOR = new Principal(Role.OPERATOR, null);
    public static final Principal NODE = new Principal(Role.NODE, null);

    /** Returns the holder of the cluster file of {@code role}. */
    public static Principal of(Role role) {
        return switch (role) {
            case DEVICE -> SHARED_DEVICE;
            case OPERATOR -> OPERATOR;
            case NODE -> NODE;
        };
    }

    /** Returns the principal for which this one acts. Only an operator or a node may act for the holder of {@code delegate}. */
    public Principal resolveDelegate(@Nullable DeviceToken delegate) {
        return delegate == null || role == Role.DEVICE ? this : new Principal(Role.DEVICE, delegate);
    }

    public String getName() {
        return token == null ? OPERATOR_NAME : token.name();
    }
}
