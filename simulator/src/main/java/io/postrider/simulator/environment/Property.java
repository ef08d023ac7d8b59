package io.postrider.simulator.environment;

/** What a simulation checks. */
public enum Property {
    P1("an acknowledged send is saved on two machines and handled by every group"),
    P2("each sender's messages are seen once, in order and without gaps"),
    P3("a run's effects and briefcase commit together and once"),
    P4("exactly one machine owns a mailbox"),
    P5("a send is never silently dropped"),
    AGREEMENT("replicas apply the same entries and reach the same state"),
    OPERATIONS("control operations and reads give the documented results"),
    HISTORY("a read of history returns what was accepted or names the gap, and discarded history is freed"),
    LIVENESS("all work finishes once faults stop"),
    R7("a site serves its own mailboxes without any other site"),
    HEAP("no growth exhausts the heap of a node"),
    LEAKS("an idle cluster holds no pages, reservations or departures");

    private final String statement;

    Property(String statement) {
        this.statement = statement;
    }

    public String getStatement() {
        return statement;
    }
}
