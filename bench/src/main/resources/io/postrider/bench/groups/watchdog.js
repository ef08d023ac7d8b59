{
  // A message is the delay of the alarm in milliseconds.
  onMessage({ body }, ctx) {
    ctx.setTimer('watchdog', body);
  },
  onTimer(name, ctx) {
    ctx.send(ctx.params.reports, ctx.mailbox);
  },
}
