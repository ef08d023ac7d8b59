{
  // A run takes about 0.1 ms. The last of params.messageCount reports whether all came in order.
  createBriefcase: () => ({ messageCount: 0, isOrdered: true, sum: 0 }),
  onMessage({ body }, ctx) {
    const state = ctx.briefcase;
    let sum = 0;
    for (let index = 0; index < 12_000; index++) sum += Math.sqrt(index + sum);
    state.sum = sum;
    if (body !== state.messageCount++) state.isOrdered = false;
    if (state.messageCount === ctx.params.messageCount) {
      ctx.send(ctx.params.reports, state.isOrdered ? ctx.mailbox : 'disordered');
    }
  },
}
