package io.postrider.protocol.calls;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.concurrent.CompletableFuture;

/**
 * Decides once, for any thread, whether the application has received the page of one poll. Its first access confirms the receipt,
 * whichever futures have carried the page. A page that is revoked before that is empty for all of its readers.
 */
final class PageReceipt {
    private final CompletableFuture<Boolean> isConfirmed = new CompletableFuture<>();
    private final CompletableFuture<Void> lateRead = new CompletableFuture<>();

    /** Returns false if the page is revoked. */
    boolean confirm() {
        return isConfirmed.complete(true) || isConfirmed.resultNow();
    }

    /** Returns false if the receipt is confirmed. */
    boolean revoke() {
        return isConfirmed.complete(false) || !isConfirmed.resultNow();
    }

    boolean isDecided() {
        return isConfirmed.isDone();
    }

    void runWhenDecided(Runnable action) {
        var _ = isConfirmed.thenRun(action);
    }

    /** Runs {@code action} at the first access to the page after its revocation. */
    void runOnLateRead(Runnable action) {
        var _ = lateRead.thenRun(action);
    }

    <T> List<T> createPage(List<T> messages) {
        return new Page<>(messages);
    }

    /** Confirms the receipt of {@code result} if it is a page. */
    static <U> U confirmResult(U result) {
        if (result instanceof Page<?> page) {
            var _ = page.getMessages();
        }
        return result;
    }

    private final class Page<T> extends AbstractList<T> implements RandomAccess {
        private final List<T> messages;

        Page(List<T> messages) {
            this.messages = messages;
        }

        private List<T> getMessages() {
            if (isDecided() ? isConfirmed.resultNow() : confirm()) {
                return messages;
            }
            lateRead.complete(null);
            return List.of();
        }

        @Override
        public int size() {
            return getMessages().size();
        }

        @Override
        public T get(int index) {
            return getMessages().get(index);
        }

        @Override
        public T set(int index, T message) {
            return getMessages().set(index, message);
        }

        @Override
        public void add(int index, T message) {
            getMessages().add(index, message);
        }

        @Override
        public T remove(int index) {
            return getMessages().remove(index);
        }

        @Override
        protected void removeRange(int fromIndex, int toIndex) {
            getMessages().subList(fromIndex, toIndex).clear();
        }
    }
}
