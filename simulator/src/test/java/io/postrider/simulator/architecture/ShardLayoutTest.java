package io.postrider.simulator.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.methods;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static io.postrider.simulator.architecture.ArchitectureTest.CLASSES;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import io.postrider.core.shard.apply.CommandApplier;
import io.postrider.core.shard.recovery.state.RecoveryState;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.apply.RunStamper;
import io.postrider.core.state.ApplierOnly;
import io.postrider.core.state.ShardState;
import org.junit.jupiter.api.Test;

/** Each feature of a data shard has one package, with its leader service above its appliers, and those above its state. */
class ShardLayoutTest {
    private static final String FEATURES =
            "inbox|group|outbox|timer|move|subscription|lifecycle|operation|recovery|history|replay";
    private static final String SHARED_PACKAGES = "apply|migration|term|placement|report|warmup";

    private static final String MIGRATION = "io.postrider.core.shard.migration";
    private static final String FEATURE_APPLIERS = "io.postrider.core.shard.*.apply";

    private static final DescribedPredicate<JavaClass> STATE = resideInAnyPackage(
            "io.postrider.core.mailbox", "io.postrider.core.state", "io.postrider.core.shard.*.state");
    private static final DescribedPredicate<JavaClass> APPLIERS =
            resideInAnyPackage("io.postrider.core.shard.apply", FEATURE_APPLIERS, MIGRATION);
    private static final DescribedPredicate<JavaClass> LEADER_SERVICES =
            resideInAPackage("io.postrider.core.shard..").and(not(STATE)).and(not(APPLIERS));
    private static final DescribedPredicate<JavaClass> WRITERS =
            APPLIERS.or(resideInAPackage("io.postrider.core.state"));

    @Test
    void everyClassOfAShardBelongsToAFeatureOrASharedPackage() {
        String pattern = "io\\.postrider\\.core\\.shard(\\.(%s)(\\.state|\\.apply)?|\\.(%s))?\\.[A-Z].*"
                .formatted(FEATURES, SHARED_PACKAGES);
        classes()
                .that()
                .resideInAPackage("io.postrider.core.shard..")
                .should()
                .haveNameMatching(pattern)
                .check(CLASSES);
    }

    @Test
    void appliersAndMigrationsResideInTheirPackages() {
        classes()
                .that()
                .haveNameMatching("io\\.postrider\\.core\\..*Applier")
                .should()
                .resideInAPackage("io.postrider.core.shard..apply")
                .check(CLASSES);
        classes()
                .that()
                .haveNameMatching("io\\.postrider\\.core\\..*Migration")
                .should()
                .resideInAPackage(MIGRATION)
                .check(CLASSES);
    }

    @Test
    void stateDependsOnNoApplierOrLeaderService() {
        noClasses()
                .that(STATE)
                .should()
                .dependOnClassesThat(APPLIERS.or(LEADER_SERVICES))
                .check(CLASSES);
    }

    @Test
    void appliersDependOnNoLeaderService() {
        noClasses().that(APPLIERS).should().dependOnClassesThat(LEADER_SERVICES).check(CLASSES);
    }

    @Test
    void onlyLeaderServicesUseTheLeadership() {
        noClasses()
                .that(not(LEADER_SERVICES.or(resideInAPackage("io.postrider.simulator.architecture"))))
                .should()
                .dependOnClassesThat(belongToAnyOf(Leadership.class))
                .check(CLASSES);
    }

    @Test
    void onlyAppliersChangeTheStateOfAShard() {
        methods()
                .that()
                .areAnnotatedWith(ApplierOnly.class)
                .should()
                .onlyBeCalled()
                .byClassesThat(WRITERS)
                .check(CLASSES);
        noClasses()
                .that(not(WRITERS.or(
                        resideInAnyPackage("io.postrider.core.shard.recovery.state", "io.postrider.simulator.."))))
                .should()
                .setFieldWhere(describe(
                        "the field is replicated",
                        access -> belongToAnyOf(ShardState.class, RecoveryState.class)
                                        .test(access.getTargetOwner())
                                && !access.getName().equals("listener")))
                .check(CLASSES);
    }

    /** The leader shares {@link RunStamper} with the appliers, so that its predictions match. */
    @Test
    void changesEnterOnlyThroughTheCommandApplier() {
        noClasses()
                .that(not(APPLIERS))
                .should()
                .accessTargetWhere(describe(
                        "it is a method of an applier, and no query",
                        access -> access instanceof JavaCodeUnitAccess<?>
                                && APPLIERS.and(not(belongToAnyOf(CommandApplier.class, RunStamper.class)))
                                        .test(access.getTargetOwner())
                                && !access.getName().matches("(check|describe|find|get|has|is|measure)[A-Z].*")))
                .check(CLASSES);
    }
}
