package io.postrider.simulator.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.postrider.core.mailbox.GroupExecution;
import io.postrider.core.mailbox.MailboxExecution;
import io.postrider.core.mailbox.MailboxLeaderFields;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final List<String> MODULE_ORDER = List.of(
            "protocol",
            "replication",
            "transport",
            "routing",
            "core",
            "script",
            "client",
            "agent",
            "server",
            "bench",
            "cli",
            "simulator");

    static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.postrider");

    /** The adapters that implement the injected disk on real files. */
    private static final String FILE_ADAPTERS =
            "io\\.postrider\\.replication\\.disk\\.(FileDisk|LocalFile|WatermarkFile).*";

    /** Their blocking methods run on the application's threads, whose interrupt flag they must restore. */
    private static final String POLL_FUTURES = "io\\.postrider\\.protocol\\.calls\\.Poll(Future|Stage)";

    private static final DescribedPredicate<JavaClass> PROTOCOL_LOGIC = JavaClass.Predicates.resideInAnyPackage(
                    "io.postrider.protocol..",
                    "io.postrider.routing..",
                    "io.postrider.core..",
                    "io.postrider.replication..",
                    "io.postrider.server.node..")
            .and(DescribedPredicate.describe(
                    "are not adapters",
                    type -> !type.getName().matches(FILE_ADAPTERS)
                            && !type.getName().matches(POLL_FUTURES)));

    @Test
    void modulesDependOnlyOnEarlierModules() {
        for (int index = 0; index < MODULE_ORDER.size() - 1; index++) {
            forbidDependencies(MODULE_ORDER.get(index), MODULE_ORDER.subList(index + 1, MODULE_ORDER.size()));
        }
    }

    @Test
    void packagesHaveNoCycle() {
        slices().matching("io.postrider.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void appliersUseOnlyReplicatedState() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "io.postrider.core.state",
                        "io.postrider.core.shard..state",
                        "io.postrider.core.shard..apply",
                        "io.postrider.core.shard.migration")
                .should()
                .accessFieldWhere(DescribedPredicate.describe(
                        "the field is not replicated",
                        access -> access.getTarget()
                                .resolveMember()
                                .filter(field -> field.getOwner().isEquivalentTo(MailboxExecution.class)
                                        || field.getOwner().isEquivalentTo(MailboxLeaderFields.class)
                                        || field.getOwner().isEquivalentTo(GroupExecution.class))
                                .filter(field -> !field.getName().equals("snapshotNumber"))
                                .isPresent()))
                .check(CLASSES);
    }

    @Test
    void clientNeedsNoServerModule() {
        forbidDependencies("client", List.of("core", "replication", "script"));
        forbidDependencies("routing", List.of("replication", "transport"));
        forbidDependencies("transport", List.of("replication"));
    }

    @Test
    void noClassUsesTheInternalsOfAScriptEngine() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("com.oracle.truffle..", "com.oracle.js..", "org.graalvm.polyglot.impl..")
                .check(CLASSES);
    }

    @Test
    void protocolLogicUsesNoThread() {
        forbidAccess(
                "java\\.lang\\.Thread\\..*",
                "java\\.util\\.Timer\\..*",
                "java\\.lang\\.Object\\.wait\\(.*",
                "java\\.util\\.concurrent\\.(Executors|\\w*ThreadPoolExecutor|ForkJoin\\w+|CountDownLatch|Semaphore|locks)\\..*",
                "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|orTimeout|completeOnTimeout|delayedExecutor)\\(.*",
                "java\\..*\\.(parallel|parallelStream|sleep)\\(.*");
    }

    @Test
    void protocolLogicUsesNoSocketOrFile() {
        forbidAccess(
                // URI only parses text.
                "java\\.net\\.(?!URI\\.|URISyntaxException\\.).*",
                "io\\.netty\\..*",
                "java\\.nio\\.(file|channels)\\..*",
                "java\\.io\\.(File|RandomAccessFile).*");
    }

    @Test
    void protocolLogicUsesNoSystemClock() {
        forbidAccess(
                "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(\\)",
                "java\\.time\\.\\w+\\.now\\(.*",
                "java\\.time\\.(Clock|InstantSource)\\.(system|tick).*",
                "java\\.util\\.Date\\.<init>\\(\\)");
    }

    @Test
    void protocolLogicUsesNoUnseededRandomness() {
        forbidAccess(
                "java\\.util\\.(Random|SplittableRandom)\\.<init>\\(\\)",
                "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
                "java\\.util\\.concurrent\\.ThreadLocalRandom\\..*",
                "java\\.security\\.SecureRandom\\..*",
                "java\\.util\\.UUID\\.randomUUID\\(\\)",
                "java\\.util\\.random\\.RandomGenerator\\.(of|getDefault)\\(.*",
                "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
                "java\\.lang\\.System\\.identityHashCode\\(.*");
    }

    private static void forbidDependencies(String module, List<String> forbiddenModules) {
        noClasses()
                .that(resideInModules(List.of(module)))
                .should()
                .dependOnClassesThat(resideInModules(forbiddenModules))
                .check(CLASSES);
    }

    private static DescribedPredicate<JavaClass> resideInModules(List<String> modules) {
        return DescribedPredicate.describe("reside in the modules " + modules, type -> {
            // The routing module has one package whose documented name predates it.
            String name = type.getName().replace("io.postrider.protocol.calls.", "io.postrider.routing.calls.");
            return modules.stream().anyMatch(module -> name.startsWith("io.postrider." + module + "."));
        });
    }

    private static void forbidAccess(String... targetPatterns) {
        Pattern pattern = Pattern.compile(String.join("|", targetPatterns));
        noClasses()
                .that(PROTOCOL_LOGIC)
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "its name matches " + pattern,
                        access -> pattern.matcher(access.getTarget().getFullName())
                                .matches()))
                .check(CLASSES);
    }
}
