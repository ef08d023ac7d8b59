// Times an operator's bulk calls and checks their results. Run the stages in order, on an empty cluster with three sites.
// postrider run benchmarks/maintenance.js RIG_COUNT suspend repair tokens rebalance
const [rigCount, stageNames] = [Number(args[0]), args.slice(1)];
const rigs = Array.from({ length: rigCount }, (_, index) => `rig/${index}`);

/** @type {<T>(label: string, action: () => T) => T} */
const timeCall = (label, action) => {
  const startMs = Date.now();
  const result = action();
  console.log(`${label}: ${Date.now() - startMs} ms`);
  return result;
};

/** @type {(label: string, count: number) => void} */
const checkCount = (label, count) => {
  if (count !== rigCount) throw new Error(`expected ${rigCount} ${label}, got ${count}`);
};

/** @type {(name: string) => number} */
const getRigIndex = (name) => Number(name.slice('rig/'.length));

const limits = defineGroup('limits', {
  createBriefcase: () => ({ sum: 0 }),
  onMessage({ body }, ctx) {
    ctx.briefcase.sum += body[ctx.params.sensor].celsius - ctx.params.offset;
    ctx.log('checked');
  },
});
const counter = defineGroup('counter', {
  createBriefcase: () => ({ count: 0 }),
  onMessage(message, ctx) {
    ctx.briefcase.count++;
  },
});

function suspendGroups() {
  timeCall('createMailboxes', () => createMailboxes(rigs, { groups: [limits, counter], params: { sensor: 'core', offset: 0 } }));
  const sender = openSender('gateway');
  const results = timeCall('send and suspend', () => {
    rigs.forEach((name, index) => sender.send(name, { surface: { celsius: index } }));
    sender.close();
    return waitUntilHandled('rig/*', { onSuspended: 'report' });
  });
  checkCount('suspended groups', results.filter((result) => result.suspended).length);
}

function repairGroups() {
  timeCall('listSuspendedGroups of one', () => listSuspendedGroups('rig/0'));
  const events = timeCall('listSuspendedGroups', () => listSuspendedGroups('rig/*'));
  checkCount('messages', events.filter(({ mailbox, message }) => message?.body.surface.celsius === getRigIndex(mailbox)).length);
  timeCall('resumeGroup with skip', () => resumeGroup('rig/*', limits, { skip: true }));
  checkCount('dead letters', timeCall('listDeadLetters', () => listDeadLetters('rig/*')).length);
  const items = rigs.map((name, index) => ({ name, params: { sensor: 'surface', offset: index - 1 } }));
  timeCall('setParams', () => setParams(items, limits));
  checkCount('replays', timeCall('replayDeadLetters', () => replayDeadLetters('rig/*')));
  timeCall('waitUntilHandled', () => waitUntilHandled('rig/*'));
  checkCount('sums of 1', Object.values(getBriefcases('rig/*', limits)).filter(({ sum }) => sum === 1).length);
  checkCount('counts of 1', Object.values(getBriefcases('rig/*', counter)).filter(({ count }) => count === 1).length);
}

function rotateTokens() {
  const specs = rigs.map((name, index) => ({ name: `probe-${index}`, send: name }));
  const ids = timeCall('issueTokens', () => issueTokens(specs)).map((token) => token.id);
  checkCount('tokens', timeCall('listTokens', () => listTokens()).filter((token) => token.name.startsWith('probe-')).length);
  checkCount('revoked tokens', timeCall('revokeTokens', () => revokeTokens(ids)).tokenCount);
}

/** Sends to 1,000 rigs from another site. The cluster moves them after the script has exited. */
function startRebalancing() {
  const sender = openSender('remote-gateway', { site: 'site-1' });
  for (const { name } of listMailboxes(rigs.slice(0, 3000)).filter((rig) => rig.site !== 'site-1').slice(0, 1000)) {
    for (let index = 0; index < 40; index++) sender.send(name, { surface: { celsius: 0 } });
  }
  sender.close();
  timeCall('setRebalancing', () => setRebalancing('rig/*', { maxMovesPerMinute: 3000 }));
}

const stages = new Map([['suspend', suspendGroups], ['repair', repairGroups], ['tokens', rotateTokens], ['rebalance', startRebalancing]]);
for (const name of stageNames) {
  const runStage = stages.get(name);
  if (!runStage) throw new Error(`unknown stage '${name}'; expected one of ${[...stages.keys()].join(', ')}`);
  runStage();
}
