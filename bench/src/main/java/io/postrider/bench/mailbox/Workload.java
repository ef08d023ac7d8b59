package io.postrider.bench.mailbox;

import io.postrider.bench.load.LoadGenerator;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.protocol.value.ValueReader;

/** The messages and outputs of a benchmark. */
public interface Workload<C extends MailboxChannel> {
    ZipfTraffic createTraffic();

    C createChannel(MailboxChannel.Context context);

    /** Decodes one output and passes it to {@code generator}. Called on several threads. */
    void readOutput(ValueReader output, LoadGenerator generator);
}
