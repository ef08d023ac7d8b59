{
  // Slower than its senders until it is params.lagMs behind: a younger message takes up to 1 ms.
  createBriefcase: () => ({ messageCount: 0 }),
  onMessage(message, ctx) {
    ctx.briefcase.messageCount++;
    const startMs = Date.now();
    if (startMs - message.acceptedAtMs < ctx.params.lagMs) {
      while (Date.now() === startMs);
    }
  },
}
