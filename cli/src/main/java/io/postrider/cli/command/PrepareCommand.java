package io.postrider.cli.command;

import picocli.CommandLine.Command;

/** The help of {@code postrider prepare}. The launcher script runs the command itself, because it owns the JVM options. */
@Command(name = "prepare", description = "Create the class archives that shorten the start of nodes and commands.")
public final class PrepareCommand implements Runnable {
    @Override
    public void run() {
        throw new IllegalStateException("prepare must be the only argument of the launcher script bin/postrider");
    }
}
