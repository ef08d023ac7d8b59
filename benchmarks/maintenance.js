// Times the repair, rebalancing and cleanup calls, and checks their results.
//
//   postrider run benchmarks/maintenance.js [MAILBOX_COUNT] [MOVE_COUNT] [MAX_MOVES_PER_MINUTE]
const [mailboxCount = 20_000, moveCount = 5000, maxMovesPerMinute = 60_000] = args.map(Number);
const rigs = Array.from({ length: mailboxCount }, (_, index) => `maintenance/rig/${index}`);
const selector = 'maintenance/rig/*';

/** @type {(label: string, call: () => unknown, expected?: unknown) => void} */
function measureCall(label, call, expected) {
  const startMs = performance.now();
  const result = call();
  console.log(`${label}: ${((performance.now() - startMs) / 1000).toFixed(2)} s`);
  if (result !== expected) throw new Error(`${label} returned ${result}; expected ${expected}`);
}

/** @type {(names: string[], site: string, messageCount: number) => void} */
function sendReadings(names, site, messageCount) {
  const sender = openSender({ site });
  for (const name of names) for (let index = 0; index < messageCount; index++) sender.send(name, { top: { celsius: 70 } });
  sender.close();
}

const check = defineGroup('check', {
  createBriefcase: () => ({ count: 0 }),
  onMessage({ body }, ctx) {
    if (body[ctx.params.sensor].celsius > 0) ctx.briefcase.count++;
  },
  onDetach: (ctx) => ctx.send('maintenance/relay', ctx.briefcase.count),
});
const relay = defineGroup('relay', { onMessage: ({ body }, ctx) => ctx.send('maintenance-total', body) });
const total = defineGroup('total', {
  createBriefcase: () => ({ count: 0 }),
  onMessage({ body }, ctx) {
    ctx.briefcase.count += body;
  },
});

createMailbox('maintenance-total', { groups: total });
createMailbox('maintenance/relay', { groups: relay });
for (const label of ['create', 'create again']) {
  measureCall(label, () => createMailboxes(rigs, { groups: check, params: { sensor: 'core' } }));
}
sendReadings(rigs, 'site-0', 1);
waitUntilHandled(selector, { onSuspended: 'report' });
measureCall('listSuspendedGroups', () => listSuspendedGroups(selector).length, mailboxCount);
resumeGroup(selector, check, { skip: true });
measureCall('setParams, each its own', () => setParams(rigs.map((name) => ({ name, params: { sensor: 'top', name } })), check));
measureCall('replayDeadLetters', () => replayDeadLetters(selector), mailboxCount);
measureCall('transitive wait', () => waitUntilHandled(selector, { transitive: true }).length, 0);

const remoteRigs = listMailboxes(selector)
  .filter(({ site }) => site !== 'site-1')
  .slice(0, moveCount)
  .map(({ name }) => name);
sendReadings(remoteRigs, 'site-1', 25);
measureCall(`rebalance ${remoteRigs.length}`, () => {
  setRebalancing(selector, { maxMovesPerMinute });
  const deadlineMs = performance.now() + 120_000;
  while (getRebalancing()?.moveCount !== remoteRigs.length && performance.now() < deadlineMs) sleep(50);
});
setRebalancing(null);
measureCall('planMoves', () => planMoves(selector).filter(({ site }) => site === 'site-1').length, 0);

measureCall('delete the pipeline', () => deleteMailbox('maintenance/*'));
const expectedCount = mailboxCount + 25 * remoteRigs.length;
measureCall('detach', () => detachGroup('maintenance-total', total)['maintenance-total'].count, expectedCount);
deleteMailbox('maintenance-total');
