package io.postrider.bench.campaign;

import io.postrider.bench.device.DeviceModel;
import io.postrider.bench.load.LoadGenerator;
import io.postrider.bench.load.OutputRequest;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.mailbox.MailboxChannel;
import io.postrider.bench.mailbox.Workload;
import io.postrider.protocol.value.ValueReader;

/** Simulated devices whose hot set shifts every ten seconds. */
record CampaignWorkload(CampaignPlan plan, DeviceModel model) implements Workload<DeviceChannel> {
    @Override
    public ZipfTraffic createTraffic() {
        return new ZipfTraffic(plan.layout().mailboxCount(), plan.seed(), 10 * RunClock.SECOND, plan.maxMailboxShare());
    }

    @Override
    public DeviceChannel createChannel(MailboxChannel.Context context) {
        return new DeviceChannel(context, model, plan.messageBytes());
    }

    @Override
    public void readOutput(ValueReader output, LoadGenerator generator) {
        output.beginObject();
        int device = output.readInt();
        long sequence = output.readLong();
        long intendedMicros = output.readLong();
        generator.recordOutput(device, sequence, intendedMicros, OutputRequest.values()[output.readInt()]);
    }
}
