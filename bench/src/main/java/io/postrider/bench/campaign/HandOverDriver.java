package io.postrider.bench.campaign;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.DeviceSpec;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.client.Sender;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes the calls of a device with heartbeats when it changes sites: it names its next sender at the old site, and opens that sender's
 * channel at the new one. Neither call precedes the relocation, and the device awaits neither.
 */
final class HandOverDriver {
    private final MailboxLoad<DeviceChannel> load;
    private final List<PlannedCall> calls = new ArrayList<>();

    private record PlannedCall(long offset, Supplier<CompletableFuture<Void>> start) {}

    HandOverDriver(MailboxLoad<DeviceChannel> load, CampaignWorkload workload) {
        this.load = load;
        for (int index : load.listAddressedIndexes()) {
            List<DeviceSpec> devices = workload.listDevices(load.getLayout(), index);
            for (int slot = 0; slot < devices.size(); slot++) {
                if (workload.isSuccessor(devices.get(slot))) {
                    DeviceSpec predecessor = devices.subList(0, slot).stream()
                            .filter(device -> device.activity().sendsHeartbeats())
                            .toList()
                            .getLast();
                    planCalls(index, predecessor, devices.get(slot));
                }
            }
        }
        calls.sort(Comparator.comparingLong(PlannedCall::offset));
    }

    private void planCalls(int mailboxIndex, DeviceSpec predecessor, DeviceSpec successor) {
        long offset = successor.activity().startOffset();
        for (DeviceChannel channel : load.listChannels(mailboxIndex)) {
            Sender sender = channel.getSender();
            String mailbox = channel.getMailbox();
            if (channel.getId() == load.getLayout().getDevice(mailboxIndex, predecessor.slot())) {
                calls.add(new PlannedCall(offset, () -> sender.handOver(mailbox, successor.getSenderName())));
            } else if (channel.getId() == load.getLayout().getDevice(mailboxIndex, successor.slot())) {
                calls.add(new PlannedCall(offset, () -> sender.openChannels(List.of(mailbox))));
            }
        }
    }

    /** After a stop, the remaining calls start at once, because another process may have made their counterparts. */
    void runCalls(RunningPhase phase, BackgroundTask task) {
        for (PlannedCall call : calls) {
            task.sleepUntil(phase.getStartMicros() + call.offset());
            var _ = call.start().get().exceptionally(error -> {
                // Both calls are still retried after a timeout.
                if (!(error instanceof PostriderException exception && exception.getCode() == ErrorCode.TIMEOUT)) {
                    load.getContext().gate().addViolation("a call of a relocated device failed: " + error);
                }
                return null;
            });
        }
    }
}
