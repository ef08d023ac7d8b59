package io.postrider.protocol.calls;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.StoredMessage;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.routing.access.Router;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One call that reads a mailbox's history, page by page. All pages come from one mailbox, even if its name is reused. */
final class HistoryRead {
    private final Router router;
    private final Call<MessageHistory> call;
    private final String mailbox;
    private final HistoryQuery query;
    private final long maxBytes;
    private final ArrayDeque<Message> messages = new ArrayDeque<>();
    private final List<HistoryGap> gaps = new ArrayList<>();
    private long byteCount;

    /** The call ends after the page with which its messages reach {@code maxBytes}. */
    HistoryRead(Router router, Call<MessageHistory> call, String mailbox, HistoryQuery query, long maxBytes) {
        this.router = router;
        this.call = call;
        this.mailbox = mailbox;
        this.query = query;
        this.maxBytes = maxBytes;
    }

    void readPage(long mailboxId, OffsetRange offsets) {
        Operation operation =
                new Operation.ReadMessages(query.withOffsets(offsets).withLimit(query.limit() - messages.size()));
        call.setStep(router.execute(mailbox, mailboxId, RequestId.NONE, operation, (id, result) -> {
            if (result instanceof OperationResult.HistoryPage page) {
                onPage(id, page);
            } else {
                call.finish((Failure) result);
            }
        }));
    }

    private void onPage(long mailboxId, OperationResult.HistoryPage page) {
        for (StoredMessage stored : query.isBackward() ? page.messages().reversed() : page.messages()) {
            Message message = Message.readRecord(stored.offset(), new ByteReader(stored.record()));
            if (query.isBackward()) {
                messages.addFirst(message);
            } else {
                messages.addLast(message);
            }
            byteCount += stored.record().length();
        }
        gaps.addAll(page.gaps());
        OffsetRange remainder = page.remainder();
        if (remainder != null && messages.size() < query.limit() && byteCount < maxBytes) {
            call.recordProgress();
            readPage(mailboxId, remainder);
        } else {
            call.complete(new MessageHistory(
                    List.copyOf(messages),
                    joinGaps(),
                    remainder == null ? null : query.withOffsets(remainder).withMailboxId(mailboxId)));
        }
    }

    private List<HistoryGap> joinGaps() {
        gaps.sort(Comparator.comparingLong(gap -> gap.offsets().fromOffset()));
        List<HistoryGap> joined = new ArrayList<>();
        for (HistoryGap gap : gaps) {
            long fromOffset = gap.offsets().fromOffset();
            if (!joined.isEmpty()
                    && joined.getLast().reason() == gap.reason()
                    && joined.getLast().offsets().beforeOffset() == fromOffset) {
                fromOffset = joined.removeLast().offsets().fromOffset();
            }
            joined.add(new HistoryGap(new OffsetRange(fromOffset, gap.offsets().beforeOffset()), gap.reason()));
        }
        return List.copyOf(joined);
    }
}
