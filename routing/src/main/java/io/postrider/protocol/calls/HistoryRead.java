package io.postrider.protocol.calls;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.StoredMessage;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.routing.access.Router;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** One call that reads a mailbox's history, page by page. All pages come from one mailbox, even if its name is reused. */
final class HistoryRead {
    /** Small messages take many times their size once a script has them as objects. */
    private static final int HEAP_DIVISOR = 20;

    private static final int MAX_TIMED_OUT_PAGE_COUNT = 2;

    private final Router router;
    private final Call<MessageHistory> call;
    private final String mailbox;
    private final HistoryQuery query;
    private final long maxBytes;
    private final ArrayDeque<Message> messages = new ArrayDeque<>();
    private final List<HistoryGap> gaps = new ArrayList<>();
    private final Set<Integer> silentShardIds = new TreeSet<>();
    private long byteCount;
    private int timedOutPageCount;

    /** The call ends after the page with which its messages reach {@code maxBytes}. With such a limit, it also bounds its waits. */
    HistoryRead(Router router, Call<MessageHistory> call, String mailbox, HistoryQuery query, long maxBytes) {
        this.router = router;
        this.call = call;
        this.mailbox = mailbox;
        this.query = query;
        this.maxBytes = maxBytes;
    }

    void readPage(long mailboxId, OffsetRange offsets) {
        Operation operation = new Operation.ReadMessages(
                query.withOffsets(offsets).withLimit(query.limit() - messages.size()), List.copyOf(silentShardIds));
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
        timedOutPageCount += silentShardIds.addAll(page.silentShardIds()) ? 1 : 0;
        boolean isFull = messages.size() >= query.limit()
                || byteCount >= maxBytes
                || (maxBytes != Long.MAX_VALUE && timedOutPageCount >= MAX_TIMED_OUT_PAGE_COUNT);
        OffsetRange remainder = page.remainder();
        if (remainder != null && !isFull && byteCount > Runtime.getRuntime().maxMemory() / HEAP_DIVISOR) {
            call.finish(
                    new Failure(
                            ErrorCode.LIMIT_EXCEEDED,
                            "the selected messages of '" + mailbox + "' have over " + byteCount + " bytes, a "
                                    + HEAP_DIVISOR
                                    + "th of this process's heap; read them in parts with a limit, or use 'postrider history'"));
        } else if (remainder != null && !isFull) {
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
