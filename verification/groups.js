// The handler groups of the workload. Every run draws a random number, so output from a discarded run is detectable.

/** Returns a group that reports each of its runs to `params.relay`, linked by a hash chain of random nonces. */
export function defineTracer(name, version) {
  return defineGroup(name, {
    version,
    createBriefcase: () => ({ runCount: 0, chain: 0, migrationCount: 0 }),
    migrateBriefcase: (briefcase) => ({ ...briefcase, migrationCount: briefcase.migrationCount + 1 }),
    traceRun(ctx, kind, details) {
      const nonce = Math.floor(Math.random() * 1e9);
      ctx.briefcase.runCount++;
      ctx.briefcase.chain = (ctx.briefcase.chain * 48271 + nonce) % 2147483647;
      const origin = { mailbox: ctx.mailbox, group: ctx.params.group, version: this.version, node: ctx.location.node };
      const times = { nowMs: ctx.nowMs, runAtMs: Date.now() };
      ctx.send(ctx.params.relay, { ...origin, ...ctx.briefcase, ...times, nonce, kind, ...details });
    },
    onAttach(ctx) {
      this.traceRun(ctx, 'attach');
      if (!ctx.params.sites) return;
      ctx.setTimer('tick-1', 500);
      ctx.setTimer('periodic', 400, { repeat: true });
    },
    onMessage({ body, sender, sequence, offset }, ctx) {
      this.traceRun(ctx, 'message', { body, sender, sequence, offset });
      if (ctx.params.sites) {
        if (sequence % 2) ctx.setTimer('watchdog', 20);
        else ctx.cancelTimer('watchdog');
      }
      if (ctx.params.failurePeriod && sequence % ctx.params.failurePeriod === 0) throw new Error('permanent failure');
      const sample = Math.random();
      if (sample < 0.00001) for (;;);
      if (sample < 0.0005) throw new Error('transient failure');
    },
    onTimer(timer, ctx) {
      this.traceRun(ctx, 'timer', { timer });
      if (!timer.startsWith('tick-')) return;
      ctx.log(timer, ctx.briefcase.chain);
      ctx.setTimer(`tick-${Number(timer.slice(5)) + 1}`, 500);
      const { sites } = ctx.params;
      const isMoving = Math.random() < 0.05 && ctx.nowMs < ctx.params.endMs;
      if (isMoving) ctx.moveMailbox({ site: sites[Math.floor(Math.random() * sites.length)] });
    },
    onArrival(ctx) {
      this.traceRun(ctx, 'arrival');
    },
    onFailover(ctx) {
      this.traceRun(ctx, 'failover');
    },
    onDetach(ctx) {
      this.traceRun(ctx, 'detach');
    },
  });
}

/** Forwards traces to `params.sink`, with the sender that the relay observed. */
export const relay = defineGroup('relay', {
  onMessage({ body, sender }, ctx) {
    ctx.send(ctx.params.sink, { ...body, relayedFrom: sender });
  },
});

/** Records each silence of 1 s, with the device's times of the heartbeats around it. Moves among `params.sites`. */
export const watchdog = defineGroup('watchdog', {
  createBriefcase: () => ({ count: 0, alarms: [] }),
  onMessage({ body }, ctx) {
    const { briefcase, params } = ctx;
    if (briefcase.alarms.length > 0) briefcase.alarms.at(-1).nextSentAtMs ??= body.sentAtMs;
    briefcase.lastSentAtMs = body.sentAtMs;
    briefcase.count++;
    ctx.setTimer('silence', 1000);
    const isMoving = params.sites && Math.random() < 0.02;
    if (isMoving) ctx.moveMailbox({ site: params.sites[briefcase.count % params.sites.length] });
  },
  onTimer(timer, { briefcase, location: { machine } }) {
    // ctx.nowMs can be the due time, which would hide a late alarm.
    const alarmAtMs = Date.now();
    briefcase.alarms.push({ lastSentAtMs: briefcase.lastSentAtMs, alarmAtMs, machine, nextSentAtMs: null });
  },
});

/** Has no effects, so its commits are deferred. With `params.bucketCount`, its briefcase is large. */
export const tally = defineGroup('tally', {
  createBriefcase({ bucketCount }) {
    const briefcase = { count: 0, senders: {}, nonces: [] };
    for (let index = 0; index < bucketCount; index++) {
      briefcase[`bucket-${index}`] = { count: 0, padding: String(index).padEnd(2048, '.') };
    }
    return briefcase;
  },
  onMessage({ body, sender, sequence }, { briefcase, params }) {
    briefcase.senders[sender] ??= { count: 0, digest: 0 };
    const state = briefcase.senders[sender];
    state.count++;
    state.digest = (state.digest * 48271 + body.instance * 1000003 + body.index * 7 + sequence) % 2147483647;
    if (briefcase.count++ % params.noncePeriod === 0) briefcase.nonces.push(Math.floor(Math.random() * 1e9));
    if (params.bucketCount) briefcase[`bucket-${Math.floor(sequence / 50) % params.bucketCount}`].count++;
  },
});

/** Returns a group that lists its events in its briefcase, and at detach sends them to `params.collector`. */
export function defineRecorder(name) {
  return defineGroup(name, {
    createBriefcase: () => ({ events: [] }),
    onAttach(ctx) {
      if (ctx.params.periodMs) {
        ctx.briefcase.dueTimesMs = [];
        ctx.setTimer('periodic', ctx.params.periodMs, { repeat: true });
      }
      if (ctx.params.delayMs) ctx.setTimer('delayed', ctx.params.delayMs);
    },
    onMessage({ body }, { briefcase, params }) {
      briefcase.events.push(body);
      if (body === params.failsOn) throw new Error('permanent failure');
    },
    onTimer(timer, { briefcase, nowMs }) {
      briefcase.events.push(timer);
      briefcase.dueTimesMs?.push(nowMs);
    },
    onDetach(ctx) {
      if (ctx.params.collector) ctx.send(ctx.params.collector, ctx.briefcase.events);
    },
  });
}

/** Each body is an array of effects, each given as the name of a `ctx` method and its arguments. */
export const executor = defineGroup('executor', {
  onMessage({ body }, ctx) {
    for (const [method, ...parameters] of body) ctx[method](...parameters);
  },
});

/** Compares each body's text with repetitions of `params.block`, and forwards the body to `params.destinations`. */
export const payloadReader = defineGroup('payloadReader', {
  createBriefcase: () => ({ events: [] }),
  onMessage({ body }, ctx) {
    const { index, text, paddingBytes } = body;
    ctx.briefcase.events.push([index, text.length, text === ''.padEnd(text.length, ctx.params.block)]);
    if (paddingBytes) ctx.briefcase.padding = '.'.repeat(paddingBytes);
    for (const destination of ctx.params.destinations) ctx.send(destination, body);
  },
});

/** Has no effects. Counts the bodies that are out of order, or whose text is not the expected part of `params.block`. */
export const burstReader = defineGroup('burstReader', {
  // With a small state, regular snapshots would be due before each checkpoint.
  createBriefcase: () => ({ count: 0, wrongCount: 0, nonces: [], padding: '.'.repeat(8 << 20) }),
  onMessage({ body: { index, text } }, { briefcase, params: { block, textLength, messageCount } }) {
    const start = (index * textLength) % block.length;
    if (index !== briefcase.count++ || text !== block.slice(start, start + textLength)) briefcase.wrongCount++;
    if (index === messageCount - 1) delete briefcase.padding;
    if (index % 128 === 0) briefcase.nonces.push(Math.floor(Math.random() * 1e9));
  },
});
