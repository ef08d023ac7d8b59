package io.postrider.bench.history;

/** P5: every send ends with an acknowledgement or a retryable refusal. */
final class SendOutcomeCheck extends PromiseCheck {
    private final MessageSet sent = new MessageSet();
    private final MessageSet answered = new MessageSet();

    @Override
    void checkEvent(Event event) {
        if (event.hasType("send")) {
            sent.addMessage(event);
        } else if (event.hasType("ack") || event.hasType("refusal")) {
            answered.addMessage(event);
            if (event.hasType("refusal") && !event.retryable()) {
                addViolation("refusal is not retryable: " + event);
            }
        }
    }

    @Override
    void checkEnd() {
        sent.describeDifference(answered).forEach(messages -> addViolation("sent but never answered: " + messages));
    }
}
