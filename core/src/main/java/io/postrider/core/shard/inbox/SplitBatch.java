package io.postrider.core.shard.inbox;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DataResponse.RunRefusal;
import io.postrider.protocol.rpc.Response;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A batch whose runs are refused or reach the log in several parts. It is answered when all parts are. */
final class SplitBatch {
    private final Consumer<Response> responder;
    private final Map<Long, Part> parts = new LinkedHashMap<>();
    private final List<RunRefusal> refusals = new ArrayList<>();
    private final Set<Integer> destinationShardIds = new LinkedHashSet<>();
    private int answeredCount;

    private record Part(ByteWriter runs, IntArrayList runIndexes) {}

    /** Takes a part like a batch of its own. */
    interface PartReceiver {
        void receivePart(long key, Slice runs, Consumer<Response> responder);
    }

    SplitBatch(Consumer<Response> responder) {
        this.responder = responder;
    }

    /** Copies a run to the part with {@code key}. */
    void addRun(long key, int runIndex, byte[] array, int position, int end) {
        Part part = parts.computeIfAbsent(key, _ -> new Part(new ByteWriter(), new IntArrayList()));
        part.runs().writeRaw(array, position, end - position);
        part.runIndexes().add(runIndex);
    }

    void addRefusal(RunRefusal refusal) {
        refusals.add(refusal);
    }

    void submitParts(PartReceiver receiver) {
        respondIfAnswered();
        parts.forEach((key, part) -> receiver.receivePart(
                key, part.runs().toSlice(), response -> onPartAnswered(part, (DataResponse.Appended) response)));
    }

    private void onPartAnswered(Part part, DataResponse.Appended response) {
        for (RunRefusal refusal : response.refusals()) {
            addRefusal(new RunRefusal(
                    part.runIndexes().getInt(refusal.runIndex()),
                    refusal.reason(),
                    refusal.lastSequence(),
                    refusal.hint()));
        }
        destinationShardIds.addAll(response.destinationShardIds());
        answeredCount++;
        respondIfAnswered();
    }

    private void respondIfAnswered() {
        if (answeredCount == parts.size()) {
            refusals.sort(Comparator.comparingInt(RunRefusal::runIndex));
            responder.accept(new DataResponse.Appended(refusals, List.copyOf(destinationShardIds)));
        }
    }
}
