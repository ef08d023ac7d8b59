package io.postrider.bench.command;

import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.Groups;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.bench.peer.PeerBenchmark;
import io.postrider.bench.peer.PeerChannel;
import io.postrider.bench.peer.PeerTraffic;
import io.postrider.bench.peer.PeerWorkload;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.server.local.LocalClusterOptions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "peer",
        description =
                "The workload of the Kafka Streams comparison. Without --rate, searches for the highest sustained rate.")
final class PeerScenario extends Scenario {
    private static final int SERVER_CPU_COUNT = 12;
    private static final int GENERATOR_CPU_COUNT = 8;

    enum Language {
        JAVASCRIPT,
        JAVA
    }

    @Option(names = "--handlers", paramLabel = "LANGUAGE", description = "javascript (default) or java.")
    Language language = Language.JAVASCRIPT;

    @Option(
            names = "--initial-rate",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Where the search starts (default: by CPU count).")
    @Nullable
    Integer initialRate;

    @Option(names = "--overload", description = "Afterwards, offer twice that rate.")
    boolean overload;

    @Override
    void prepareOptions() {
        clusterOptions.setDefaultCpus(SERVER_CPU_COUNT, GENERATOR_CPU_COUNT);
    }

    @Override
    void configureCluster(LocalClusterOptions settings) {
        settings.setAllowJavaHandlers(language == Language.JAVA);
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        double scale = Math.min(1, (double) clusterOptions.countCpus() / (SERVER_CPU_COUNT + GENERATOR_CPU_COUNT));
        int keyCount = Objects.requireNonNullElse(mailboxCount, (int) (PeerTraffic.KEY_COUNT * scale));
        int searchRate = Objects.requireNonNullElse(
                initialRate, (int) Math.round(PeerTraffic.INITIAL_SEARCH_RATE * scale * scale));
        Layout layout =
                Layout.of(cluster.getPrefix(), keyCount, PeerTraffic.PARTITION_COUNT, 1, cluster.listLocations());
        LoadContext context = createLoadContext(cluster, (int) Math.ceil(PeerTraffic.GENERATOR_THREAD_COUNT * scale));

        long startMicros = RunClock.getMicros();
        layout.createMailboxes(cluster.getClient(), List.of(defineGroup(layout)));
        try (MailboxLoad<PeerChannel> load = new MailboxLoad<>(
                context, layout, SiteRange.ofCount(layout.siteCount()), new PeerWorkload(keyCount, gate))) {
            report.addFigure("handlers", language.name().toLowerCase(Locale.ROOT))
                    .addFigure("mailboxes", keyCount)
                    .addFigure("setupMs", RunClock.toMillis(RunClock.getMicros() - startMicros));
            PeerBenchmark benchmark = new PeerBenchmark(load.getGenerator(), cluster::readServerCpuSeconds, report);
            LoadResult result = benchmark.measureRate(
                    rate,
                    searchRate,
                    Objects.requireNonNullElse(warmUpSeconds, PeerTraffic.WARM_UP_SECONDS),
                    getDurationSeconds(PeerTraffic.WINDOW_SECONDS));
            if (overload) {
                benchmark.measureOverload(result);
            }
            load.waitUntilHandled();
            load.checkBriefcases("peer", channels -> channels.getFirst().computeBriefcase());
        }
    }

    private GroupSpec defineGroup(Layout layout) {
        Map<String, ?> params = Map.of("outputPrefix", layout.getOutputPrefix(), "outputCount", layout.outputCount());
        return Groups.defineGroup("peer", language == Language.JAVA ? "PeerGroup.java" : "peer.js", params);
    }
}
