{
  // Reports every handler run. The random token links a run to its predecessor, so that a discarded run shows.
  createBriefcase: () => ({ run: 0, token: 0 }),
  reportRun(ctx, handler, device, sequence) {
    const previousToken = ctx.briefcase.token;
    const token = (ctx.briefcase.token = 1 + Math.floor(Math.random() * 2 ** 30));
    const run = ++ctx.briefcase.run;
    const { mailbox, location: { machine }, params: { group, history } } = ctx;
    ctx.send(history, { mailbox, group, machine, handler, run, token, previousToken, device, sequence });
  },
  onMessage(message, ctx) {
    this.reportRun(ctx, 'onMessage', message.body.device, message.body.sequence);
  },
  onArrival(ctx) {
    this.reportRun(ctx, 'onArrival', 0, 0);
  },
  onFailover(ctx) {
    this.reportRun(ctx, 'onFailover', 0, 0);
  },
}
