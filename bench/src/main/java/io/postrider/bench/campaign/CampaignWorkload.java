package io.postrider.bench.campaign;

import io.postrider.bench.device.DeviceModel;
import io.postrider.bench.load.Activity;
import io.postrider.bench.load.LoadGenerator;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.mailbox.DeviceSpec;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.MailboxChannel;
import io.postrider.bench.mailbox.Workload;
import io.postrider.protocol.value.ValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** The simulated devices of a campaign, and the silence alarms that this process's subscribers have received. */
final class CampaignWorkload implements Workload<DeviceChannel> {

    private final CampaignPlan plan;
    private final RelocationPlan relocations;
    private final DeviceModel model;
    private final Map<Integer, Integer> silenceAlarmCounts = new ConcurrentHashMap<>();

    CampaignWorkload(CampaignPlan plan, RelocationPlan relocations) {
        this.plan = plan;
        this.relocations = relocations;
        model = new DeviceModel(plan.seed());
    }

    int getSilenceAlarmCount(int mailboxIndex) {
        return silenceAlarmCounts.getOrDefault(mailboxIndex, 0);
    }

    @Override
    public ZipfTraffic createTraffic() {
        return plan.createTraffic();
    }

    @Override
    public long getHeartbeatMicros() {
        return plan.lab().getHeartbeatMicros();
    }

    @Override
    public boolean isSuccessor(DeviceSpec device) {
        return plan.lab().hasHandOvers()
                && device.activity().sendsHeartbeats()
                && device.activity().startOffset() > 0;
    }

    @Override
    public List<DeviceSpec> listDevices(Layout layout, int mailboxIndex) {
        int count = mailboxIndex < plan.lab().hotCount() ? plan.lab().hotSenderCount() : layout.devicesPerMailbox();
        List<DeviceSpec> devices = new ArrayList<>(count);
        RelocationPlan.Relocation current = new RelocationPlan.Relocation(0, layout.getSiteIndex(mailboxIndex));
        for (RelocationPlan.Relocation next : relocations.listRelocations(mailboxIndex)) {
            addDevices(devices, count, current, next.offset());
            current = next;
        }
        addDevices(
                devices,
                count,
                current,
                plan.isSilent(mailboxIndex) ? chooseSilenceOffset(mailboxIndex) : Activity.NO_END);
        return devices;
    }

    @Override
    public DeviceChannel createChannel(MailboxChannel.Context context) {
        return new DeviceChannel(context, model, plan);
    }

    @Override
    public void readOutput(ValueReader output, LoadGenerator generator) {
        if (output.beginObject().getKeyCount() == 1) {
            silenceAlarmCounts.merge(output.readInt(), 1, Integer::sum);
            return;
        }
        Workload.recordOutput(output, generator);
    }

    private void addDevices(List<DeviceSpec> devices, int count, RelocationPlan.Relocation start, long endOffset) {
        for (int index = 0; index < count; index++) {
            Activity activity = new Activity(
                    1.0 / count,
                    start.offset(),
                    endOffset,
                    index == 0 && plan.lab().watchdogMs() > 0);
            devices.add(new DeviceSpec(devices.size(), start.siteIndex(), activity));
        }
    }

    /** Unless the run is very short, the alarm is due before its end, and does not delay the last verdict. */
    private long chooseSilenceOffset(int mailboxIndex) {
        long runMicros = plan.lab().runSeconds() * RunClock.SECOND;
        long limit = Math.max(runMicros / 2, runMicros - plan.lab().watchdogMs() * RunClock.MILLISECOND);
        return new SplittableRandom(plan.seed() + mailboxIndex).nextLong(limit);
    }
}
