package io.postrider.bench.command;

import picocli.CommandLine.Command;

/** The parent of the scenarios. */
@Command(
        name = "bench",
        description = "Run a benchmark scenario. Exits with 1 unless every result is exact and the load is sustained.",
        synopsisSubcommandLabel = "SCENARIO",
        subcommands = {
            CampaignScenario.class,
            ShapesBenchmark.class,
            HotMoveScenario.class,
            FailoverScenario.class,
            IsolationScenario.class,
            PeerScenario.class,
            IdleScenario.class,
            FaultsScenario.class,
            BacklogScenario.class,
            BackgroundScenario.class,
            LocalityScenario.class,
            MqttScenario.class,
            MachineCommand.class,
            CheckHistoryCommand.class
        })
public final class BenchCommand {}
