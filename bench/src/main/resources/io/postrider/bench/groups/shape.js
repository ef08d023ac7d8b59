{
  // The group of `bench shapes`. Each message changes one entry of a collection that is params.nesting objects deep.
  createBriefcase({ container, entries, nesting }) {
    const pairs = Array.from({ length: entries }, (_, index) => [`key${index}`, { count: 0, sum: 0 }]);
    let state = pairs.map((pair) => pair[1]);
    if (container === 'OBJECT') state = Object.fromEntries(pairs);
    if (container === 'MAP') state = new Map(pairs);
    for (let depth = 0; depth < nesting; depth++) state = { child: state };
    return { pendingExpirationCount: 0, unexpectedExpirationCount: 0, digests: [], state };
  },
  digestValue(value) {
    if (typeof value === 'number') return this.digestNumber(value);
    if (typeof value === 'string') return this.digestText(value);
    if (value instanceof Uint8Array) return this.digestBytes(value);
    let digest = 0;
    if (Array.isArray(value)) {
      digest = value.length;
      for (const element of value) digest = Math.imul(digest ^ this.digestValue(element), 16777619);
    } else {
      for (const key of Object.keys(value)) {
        digest = Math.imul(digest ^ (this.digestText(key) + this.digestValue(value[key])), 16777619);
      }
    }
    return digest;
  },
  findEntry({ briefcase, params }, index) {
    let state = briefcase.state;
    for (let depth = 0; depth < params.nesting; depth++) state = state.child;
    if (params.container === 'ARRAY') return state[index];
    return params.container === 'MAP' ? state.get(`key${index}`) : state[`key${index}`];
  },
  onMessage({ body }, ctx) {
    const { briefcase, params } = ctx;
    const header = Math.imul(body.sequence, 4099) + Math.imul(body.device, 31) + body.output;
    const word = (header + this.digestNumber(body.sentAt) + this.digestValue(body.payload)) | 0;
    const entry = this.findEntry(ctx, (word >>> 0) % params.entries);
    entry.count++;
    entry.sum = (entry.sum + word) | 0;
    // In later stages, devices share a sender, and the subscriber checks their order.
    if (params.stage === 0) {
      const digests = briefcase.digests;
      const slot = (body.device / params.mailboxCount) | 0;
      while (digests.length <= slot) digests.push(0);
      digests[slot] = Math.imul(digests[slot] ^ word, 16777619);
    }
    if (params.nextPrefix === '') return;
    this.setTimers(body, ctx);
    if (body.output !== 0) {
      const index = Number(ctx.mailbox.slice(ctx.mailbox.lastIndexOf('/') + 1));
      ctx.send(params.nextPrefix + (Math.floor(index / params.fanIn) % params.nextCount), body);
    }
  },
  setTimers(body, ctx) {
    const { briefcase, params } = ctx;
    if (params.timers === 'WATCHDOG') {
      briefcase.pendingExpirationCount = 1;
      ctx.setTimer('idle', params.timerMs);
    } else if (params.timers === 'REPEATING') {
      if (briefcase.pendingExpirationCount === 0) ctx.setTimer('tick', params.timerMs, { repeat: true });
      briefcase.pendingExpirationCount = 2;
    } else if (params.timers === 'DEADLINES' && body.output !== 0) {
      briefcase.pendingExpirationCount++;
      ctx.setTimer(`deadline-${body.device}-${body.sequence}`, params.timerMs);
    }
  },
  onTimer(name, ctx) {
    const briefcase = ctx.briefcase;
    if (briefcase.pendingExpirationCount === 0) briefcase.unexpectedExpirationCount++;
    else if (--briefcase.pendingExpirationCount === 0 && name === 'tick') ctx.cancelTimer(name);
  },
}
