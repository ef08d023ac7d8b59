package io.postrider.simulator.environment;

/** A broken {@link Property}. It is an {@link Error}, so that no exception handler of the production code absorbs it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final Property property;

    public Violation(Property property, String detail) {
        super(property + " (" + property.getStatement() + "): " + detail);
        this.property = property;
    }

    public Property getProperty() {
        return property;
    }
}
