// A group definition that uses the operations that most handlers need.
({
  // Evaluated once, under the definition's long timeout, because these built-ins load the most classes.
  samples: [
    JSON.stringify(JSON.parse('{"a":[1.5]}')),
    new Date(0).toISOString(),
    /^(\w+)\/(\d+)$/.exec('rig/1')[1],
    [...new Map([[1, 2]]), ...new Set([3])].map(String).join(),
    new RangeError('sample').stack,
  ],
  createBriefcase: () => ({ runs: 0, total: 0, checksum: 0, byLabel: {}, recent: [] }),
  onMessage({ body, sequence }, ctx) {
    const briefcase = ctx.briefcase;
    briefcase.total += body.level;
    briefcase.checksum = (Math.imul(briefcase.checksum, 31) + body.content[0] + sequence) | 0;
    briefcase.byLabel[body.label] = (briefcase.byLabel[body.label] ?? 0) + 1;
    if (briefcase.runs++ % 64 === 0) {
      briefcase.recent.push(ctx.nowMs);
      ctx.send(`${ctx.mailbox}/output`, { runs: briefcase.runs, location: ctx.location });
    }
  },
});
