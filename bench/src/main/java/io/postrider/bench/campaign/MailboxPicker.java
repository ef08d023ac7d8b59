package io.postrider.bench.campaign;

import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.load.WeightedSampler;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.mailbox.MailboxLoad;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Picks mailboxes of one process at random, uniformly or in proportion to their current traffic. */
final class MailboxPicker {
    private final int[] mailboxIndexes;
    private final ZipfTraffic traffic;
    private final long phaseStartMicros;
    private final SplittableRandom random;
    private long epoch;
    private @Nullable WeightedSampler sampler;

    MailboxPicker(MailboxLoad<?> load, RunningPhase phase, SplittableRandom random) {
        mailboxIndexes = load.copyMailboxIndexes();
        traffic = load.getGenerator().getTraffic();
        phaseStartMicros = phase.getStartMicros();
        this.random = random;
    }

    int getMailboxCount() {
        return mailboxIndexes.length;
    }

    int pickUniformly() {
        return mailboxIndexes[random.nextInt(mailboxIndexes.length)];
    }

    int pickByTraffic() {
        long currentEpoch = traffic.getEpoch(Math.max(0, RunClock.getMicros() - phaseStartMicros));
        if (sampler == null || epoch != currentEpoch) {
            epoch = currentEpoch;
            sampler = new WeightedSampler(Arrays.stream(mailboxIndexes)
                    .mapToDouble(index -> traffic.getShare(index, currentEpoch))
                    .toArray());
        }
        return mailboxIndexes[sampler.drawIndex(random)];
    }
}
