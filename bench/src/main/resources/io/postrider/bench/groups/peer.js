{
  // The body is [key, senderId, sequence, reading, sentAt, padding].
  createBriefcase: () => ({ count: 0, sum: 0, lastSequence: 0, gapCount: 0 }),
  onMessage(message, ctx) {
    const body = message.body;
    const state = ctx.briefcase;
    const sequence = body[2];
    const reading = body[3];
    if (sequence !== state.lastSequence + 1) {
      state.gapCount++;
    }
    state.count++;
    state.sum += reading;
    state.lastSequence = sequence;
    if (reading >= 0.99) {
      const output = [body[0], body[1], sequence, reading, body[4], state.count, state.sum, sequence, state.gapCount];
      ctx.send(ctx.params.outputPrefix + (body[0] % ctx.params.outputCount), output);
    }
  },
}
