package io.postrider.simulator.check;

/** Checks one {@link Property} against each fact of the history and each observation of the cluster. */
public abstract class Checker implements HistoryListener, ClusterObserver {
    final SimulatedCluster cluster;
    final History history;

    private final Property property;

    Checker(Property property, SimulatedCluster cluster, History history) {
        this.property = property;
        this.cluster = cluster;
        this.history = history;
    }

    /** Creates and registers the checkers of {@code properties}. */
    public static List<Checker> installCheckers(SimulatedCluster cluster, History history, Set<Property> properties) {
        List<Checker> checkers = new ArrayList<>(List.of(
                new OwnershipChecker(cluster, history),
                new AtomicCommitChecker(cluster, history),
                new OrderChecker(cluster, history),
                new SendOutcomeChecker(cluster, history),
                new DurabilityChecker(cluster, history),
                new HandlingChecker(cluster, history),
                new TimerChecker(cluster, history),
                new AgreementChecker(cluster, history),
                new LeakChecker(cluster, history)));
        checkers.removeIf(checker -> !properties.contains(checker.property));
        for (Checker checker : checkers) {
            history.addListener(checker);
            cluster.addObserver(checker);
            cluster.getHandlers().addRunListener(checker::onRunExecuted);
        }
        return checkers;
    }

    /** Sees every run, whether or not it commits. */
    void onRunExecuted(Run run) {}

    /** Describes something that the property promises and that has not happened yet. */
    @Nullable String findUnfinishedWork() { return null; }

    /** Runs the cluster, which must be free of faults and new work, until all that the property promises is done. */
    public void waitUntilFinished() { cluster.waitUntilNoProblem(property, this::findUnfinishedWork); }

    void require(boolean condition, Supplier<String> detail) {
        if (!condition) { throw new Violation(property, detail.get()); }
    }
}
