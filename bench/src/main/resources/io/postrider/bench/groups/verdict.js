{
  // Judges one rig, and reports the messages that request an output to the results mailbox of the device's site.
  createBriefcase(params) {
    const briefcase = { verdict: 'pass', messageCount: 0, alarmCount: 0, violationCount: 0 };
    if (params.watchdogMs === 0) return briefcase;
    return { ...briefcase, done: false, silenceCount: 0, tickCount: 0, startedAtMs: 0, acceptedAtMs: 0, lastDueMs: 0, lastTickMs: 0, maxTickGapMs: 0, durationMs: 0 };
  },
  onMessage(message, ctx) {
    const body = message.body;
    const { briefcase, params } = ctx;
    briefcase.messageCount++;
    if (body.kind === 'alarm') {
      briefcase.alarmCount++;
    } else if (body.kind === 'probe' ? body.value > params.maxCelsius : body.value !== 0) {
      briefcase.violationCount++;
      briefcase.verdict = 'fail';
    }
    if (params.watchdogMs !== 0 && !briefcase.done) this.updateTimers(message, ctx);
    if (body.output !== 0) {
      const { device, sequence, sentAt, output } = body;
      ctx.send(params.outputPrefix + (output >> 3), { device, sequence, sentAt, output: output & 7 });
    }
  },
  updateTimers({ body, acceptedAtMs }, ctx) {
    const { briefcase, params } = ctx;
    if (briefcase.messageCount === 1) {
      briefcase.startedAtMs = ctx.nowMs;
      briefcase.acceptedAtMs = acceptedAtMs;
      const rig = body.device % params.mailboxCount;
      ctx.setTimer('tick', params.watchdogMs + ((rig * 7919) % params.watchdogMs), { repeat: true });
    }
    if (body.kind === 'done') {
      briefcase.done = true;
      this.stopTimers(ctx);
    } else {
      ctx.setTimer('silence', params.watchdogMs);
    }
  },
  stopTimers(ctx) {
    ctx.briefcase.durationMs = Date.now() - ctx.briefcase.acceptedAtMs;
    ctx.cancelTimer('silence');
    ctx.cancelTimer('tick');
  },
  onTimer(name, ctx) {
    const { briefcase, params, mailbox } = ctx;
    if (name === 'tick') {
      briefcase.tickCount++;
      // Due times show a surplus or early expiration, and the wall clock shows a late one.
      briefcase.lastDueMs = Math.min(ctx.nowMs, Date.now()) - briefcase.startedAtMs;
      const elapsedMs = Date.now() - briefcase.acceptedAtMs;
      briefcase.maxTickGapMs = Math.max(briefcase.maxTickGapMs, elapsedMs - briefcase.lastTickMs);
      briefcase.lastTickMs = elapsedMs;
      return;
    }
    briefcase.silenceCount++;
    briefcase.verdict = 'fail';
    this.stopTimers(ctx);
    const silentRig = Number(mailbox.slice(mailbox.lastIndexOf('/') + 1));
    ctx.send(params.outputPrefix + ((silentRig % params.siteCount) % params.outputCount), { silentRig });
  },
}
