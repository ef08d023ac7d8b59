package io.postrider.simulator.verdict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.postrider.simulator.environment.Violation;
import io.postrider.simulator.harness.Coverage;
import io.postrider.simulator.verdict.VerdictSpec.DeviceKind;
import io.postrider.simulator.verdict.VerdictSpec.FaultKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs each kind of device with each kind of fault. {@code bin/simulate --verdicts} combines them at random. */
class VerdictTest {
    private static final int SEED_COUNT = 3;

    /** An open bug shows in a few percent of the seeds, and the first failure ends its test. */
    private static final int OPEN_BUG_SEED_COUNT = 1000;

    private static final VerdictSpec SKEWED_UPLOADS = createSpec(DeviceKind.BUFFERED, FaultKind.CLOCK_SKEW);
    private static final VerdictSpec RELOCATION_IN_AN_OUTAGE = createSpec(DeviceKind.RELOCATING, FaultKind.POWER_LOSS);

    static Stream<VerdictSpec> listSpecs() {
        return Stream.of(DeviceKind.values())
                .flatMap(device -> Stream.of(FaultKind.values()).map(fault -> createSpec(device, fault)))
                .filter(spec ->
                        !List.of(SKEWED_UPLOADS, RELOCATION_IN_AN_OUTAGE).contains(spec));
    }

    @ParameterizedTest
    @MethodSource("listSpecs")
    void verdictsMatchTheTrueTimesAndArriveInTime(VerdictSpec spec) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            assertThatCode(new VerdictSimulation(seed, spec)::checkVerdicts)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"MOVES", "ATTACHMENTS", "SLOW_HANDLER"})
    void marksHaveTrueCausesAmongAllKindsOfDevice(FaultKind fault) {
        Coverage coverage = new Coverage();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            VerdictSimulation simulation =
                    new VerdictSimulation(seed, new VerdictSpec(EnumSet.allOf(DeviceKind.class), EnumSet.of(fault)));
            assertThatCode(simulation::run).as("seed %d", seed).doesNotThrowAnyException();
            coverage.addAll(simulation.getCoverage());
        }
        assertThat(DeviceKind.values()).allMatch(kind -> coverage.getCount("alarm of a " + kind + " device") > 0);
        assertThat(coverage.getCount("alarm with the mark CLIENT_TIMEOUT")).isPositive();
    }

    @Test
    @ExpectedToFail(value = "N401", withExceptions = Violation.class)
    void uploadsThroughRelaysWithSkewedClocksHideNoSilence() {
        streamSimulations(SKEWED_UPLOADS).forEach(VerdictSimulation::checkVerdicts);
    }

    @Test
    @ExpectedToFail(value = "N162", withExceptions = Violation.class)
    void relocationInAnOutageOfAllReplicasHidesNoSilence() {
        streamSimulations(RELOCATION_IN_AN_OUTAGE).forEach(VerdictSimulation::checkVerdicts);
    }

    @Test
    @ExpectedToFail(value = "K62", withExceptions = Violation.class)
    void clientThatExitsInAnOutageCausesNoNeedlessMark() {
        streamSimulations(createSpec(DeviceKind.CRASHING, FaultKind.POWER_LOSS)).forEach(VerdictSimulation::run);
    }

    private static Stream<VerdictSimulation> streamSimulations(VerdictSpec spec) {
        return LongStream.range(0, OPEN_BUG_SEED_COUNT).mapToObj(seed -> new VerdictSimulation(seed, spec));
    }

    private static VerdictSpec createSpec(DeviceKind device, FaultKind fault) {
        return new VerdictSpec(EnumSet.of(DeviceKind.LIVE, device), Set.of(fault));
    }
}
