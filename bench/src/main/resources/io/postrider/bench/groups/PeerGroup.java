import io.postrider.protocol.handler.HandlerContext;
import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.protocol.handler.HandlerMessage;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueWriter;
import java.util.List;

/** The equivalent of peer.js. It is attached as source, as a user's class would be. */
public final class PeerGroup implements HandlerGroup<PeerGroup.State> {
    private static final ObjectShape SHAPE = ObjectShape.of("count", "sum", "lastSequence", "gapCount");

    public static final class State {
        long count;
        double sum;
        long lastSequence;
        long gapCount;
    }

    @Override
    public State createBriefcase(Object params) {
        return new State();
    }

    @Override
    public void writeBriefcase(State state, ValueWriter writer) {
        writer.beginObject(SHAPE)
                .writeLong(state.count)
                .writeDouble(state.sum)
                .writeLong(state.lastSequence)
                .writeLong(state.gapCount);
    }

    @Override
    public State readBriefcase(ValueReader reader) {
        reader.beginObject();
        State state = new State();
        state.count = reader.readLong();
        state.sum = reader.readDouble();
        state.lastSequence = reader.readLong();
        state.gapCount = reader.readLong();
        return state;
    }

    @Override
    public void onMessage(HandlerMessage message, HandlerContext<State> context) {
        ValueReader body = message.getBodyReader();
        body.beginArray();
        int key = body.readInt();
        int senderId = body.readInt();
        long sequence = body.readLong();
        double reading = body.readDouble();
        State state = context.getBriefcase();
        if (sequence != state.lastSequence + 1) {
            state.gapCount++;
        }
        state.count++;
        state.sum += reading;
        state.lastSequence = sequence;
        if (reading >= 0.99) {
            long sentAt = body.readLong();
            context.send(
                    context.getParams().getString("outputPrefix") + key % context.getParams().getInt("outputCount"),
                    List.of(key, senderId, sequence, reading, sentAt, state.count, state.sum, sequence, state.gapCount));
        }
    }
}
