package io.postrider.simulator.scenario;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Each machine has a rig with a console's traffic. Each client streams to one machine, and has an idle channel to every rig. */
public final class IdleClients {
    static final int TIMEOUT_MS = 8000;

    final List<SenderHistory> senders = new ArrayList<>();
    int queryCount;
    int queriedChannelCount;

    private final Scenario scenario;
    private final List<MailboxHistory> rigs = new ArrayList<>();
    private IntPredicate isShardCutOff = _ -> false;

    public IdleClients(Scenario scenario, int clientCount) {
        this.scenario = scenario;
        int machineCount = scenario.cluster.getMachines().size();
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null
                    && run.getInvocation().mailbox().startsWith("rig/")
                    && !message.sender().equals("console")) {
                run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
            }
        });
        SenderHistory console = scenario.openSender("console");
        for (int index = 0; index < machineCount; index++) {
            rigs.add(scenario.createMailbox("rig/" + index, scenario.getMachine(index), "watchdog"));
            scenario.createMailbox("log/" + index, scenario.getMachine(index));
            scenario.startTraffic(console.getStream("rig/" + index), 100_000);
        }
        for (int index = 0; index < clientCount; index++) {
            SenderHistory sender = scenario.history.openSender(scenario.cluster.addClient(Role.OPERATOR), null);
            scenario.cluster.waitUntil("the sender is open", sender::isOpen);
            SendStream log = sender.getStream("log/" + (index + 1) % machineCount);
            scenario.startTraffic(log, 50_000);
            scenario.scheduler.runFor(30);
            for (int rigIndex = 0; rigIndex < machineCount; rigIndex++) {
                // A flush would keep the checker from judging the send times.
                sender.getStream("rig/" + rigIndex).sendMessage(20);
            }
            senders.add(sender);
        }
        scenario.scheduler.runFor(2000);
        scenario.cluster.getNetwork().addFilter((source, _, type, frame, _) -> {
            if (type != FrameType.REQUEST) {
                return true;
            }
            RequestFrame request = RequestFrame.CODEC.decode(frame);
            if (request.request() instanceof DataRequest.QueryClient query) {
                queryCount++;
                queriedChannelCount += query.channels().size();
            }
            return !(request.request() instanceof DataRequest.Append
                    && source == senders.getFirst().client.endpoint()
                    && isShardCutOff.test(request.shardId()));
        });
    }

    /**
     * The first client resumes its heartbeats to {@code rig/0}, but its batches to that shard are lost for longer than the timeout. {@code fault}
     * runs during that time.
     */
    public void resumeBehindLostLink(Runnable fault) {
        int shardId = rigs.getFirst().shardId;
        isShardCutOff = id -> id == shardId;
        scenario.startTraffic(senders.getFirst().getStream("rig/0"), 500_000);
        scenario.scheduler.runFor(3000);
        fault.run();
        scenario.scheduler.runFor(TIMEOUT_MS);
        isShardCutOff = _ -> false;
        scenario.cluster.removeFaults();
        scenario.scheduler.runFor(5000);
    }
}
