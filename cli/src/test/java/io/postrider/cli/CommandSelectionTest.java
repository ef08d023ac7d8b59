package io.postrider.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommandSelectionTest {
    @Test
    void includesTheNodeCommandThatBenchMachineExecutes() {
        assertThat(Main.createCommandLine("bench").getSubcommands()).containsOnlyKeys("bench", "node");
        assertThat(Main.createCommandLine("status").getSubcommands()).containsOnlyKeys("status");
    }

    @Test
    void helpListsTheCommandThatTheLauncherScriptRuns() {
        assertThat(Main.createCommandLine("--help").getUsageMessage()).containsPattern("prepare +Create the class");
    }
}
