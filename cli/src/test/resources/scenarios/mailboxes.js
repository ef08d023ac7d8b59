import { assertEqual, assertMatches, assertThrows, readRecorded, recorder, waitUntil } from './support/assertions.js';

const nodes = listNodes();
assertEqual(nodes.map((node) => `${node.machine} ${node.site} ${node.state}`).sort(), [0, 1, 2].map((index) => `machine-${index} site-${index} up`));

// Repeating a create changes nothing.
createMailboxes([0, 1, 2].map((index) => ({ name: `boxes/${index}`, site: `site-${index}` })));
createMailbox('boxes/0', { site: 'site-2' });
assertEqual(listMailboxes('boxes/*').map((mailbox) => mailbox.site), ['site-0', 'site-1', 'site-2']);
assertEqual(['boxes/1', 'boxes/none'].map(describeMailbox).map((mailbox) => mailbox && mailbox.machine), ['machine-1', null]);
assertEqual(describeMailbox('boxes/0').replicas.length, 3);

// The failure domain is a default like any other option, and a move keeps it.
createMailboxes([{ name: 'verdicts/0', site: 'site-0' }, { name: 'verdicts/1', failureDomain: 'machine' }], { failureDomain: 'site' });
moveMailbox('verdicts/*', { site: 'site-1' });
assertEqual(listMailboxes('verdicts/*').map((mailbox) => [mailbox.site, mailbox.failureDomain]), [['site-1', 'site'], ['site-1', null]]);
assertThrows(() => createMailbox('verdicts/1', { failureDomain: 'site' }), 'GROUP_CONFLICT');
assertThrows(() => createMailbox('verdicts/2', { failureDomain: 'region' }), 'INVALID_ARGUMENT');
deleteMailbox('verdicts/*');

// Each option of an item has its own default.
const echo = defineGroup('echo', { createBriefcase: (params) => params });
const items = [{ name: 'defaults/groups', groups: [echo, recorder] }, { name: 'defaults/params', params: { max: 1 } }];
createMailboxes(items, { groups: echo, params: { max: 85 } });
createMailboxes([{ name: 'defaults/single', groups: echo }], { params: { max: 2 } });
assertEqual(['groups', 'params', 'single'].map((name) => getBriefcase(`defaults/${name}`, echo).max), [85, 1, 2]);
deleteMailbox('defaults/*');

// The first group gets the retained messages, and a later one does not.
sendMessage('boxes/0', 'retained');
attachGroup('boxes/*', recorder);
attachGroup('boxes/*', [recorder]);
attachGroup('boxes/0', { ...recorder, name: 'late' });
sendMessage('boxes/0', 'new');
assertEqual(readRecorded('boxes/0'), ['retained', 'new']);
assertEqual(detachGroup('boxes/0', 'late'), { 'boxes/0': ['new'] });
assertMatches(describeMailbox('boxes/0').groups[0].codeHash, /^[0-9a-f]{64}$/);
assertThrows(() => attachGroup('boxes/0', recorder, { params: { other: true } }), 'GROUP_CONFLICT');
for (const params of [{ low: 1, high: 2 }, { high: 2, low: 1 }]) {
  attachGroup('boxes/0', defineGroup('range', { onMessage() {} }), { params });
}
detachGroup('boxes/0', 'range');

// Every value type survives a send, a commit and a move.
const body = [null, true, NaN, -Infinity, 2n ** 70n, 'é😀', Uint8Array.of(1, 255), new Map([[1, new Set(['a'])]]), new Date(5), { a: [] }];
sendMessage('boxes/1', body);
const { epoch } = describeMailbox('boxes/1');
const destination = nodes.find((node) => node.site === 'site-2');
const move = moveMailbox('boxes/1', { node: destination.id });
assertEqual([move.node, move.epoch], [destination.id, epoch + 1]);
assertEqual(readRecorded('boxes/1'), [body]);
assertEqual(moveMailbox('boxes/*', { machine: 'machine-0' }).map((result) => result.site), ['site-0', 'site-0', 'site-0']);
assertEqual(moveMailboxes([]), []);
assertThrows(() => moveMailbox('boxes/1', { site: 'site-9' }), 'NO_LIVE_NODE', /site-9/);

const remoteSender = openSender({ site: 'site-1' });
for (let index = 0; index < 10; index++) remoteSender.send('boxes/2', index);
remoteSender.close();
assertEqual(planMoves('boxes/*'), [{ name: 'boxes/2', site: 'site-1' }]);
function sendFromSite(site, messageCount) {
  const sender = openSender({ site });
  for (let index = 0; index < messageCount; index++) sender.send('boxes/2', index);
  sender.close();
}
sendFromSite('site-0', 9);
assertEqual([planMoves('boxes/*').length, planMoves('boxes/*', { minGain: 0 }).length], [0, 1]);

sendFromSite('site-2', 100);
setRebalancing('boxes/*', { minGain: 0.5 });
try {
  waitUntil(() => describeMailbox('boxes/2').site === 'site-2');
  assertThrows(() => setRebalancing(undefined), 'INVALID_ARGUMENT', /selector/);
  assertThrows(() => setRebalancing('*', { minGain: 20 }), 'INVALID_ARGUMENT', /minGain is 20/);
  assertThrows(() => setRebalancing('*', { maxMovesPerMinute: 0 }), 'INVALID_ARGUMENT', /maxMovesPerMinute is 0/);
  const { selector, maxMovesPerMinute, minGain } = getRebalancing();
  assertEqual([selector, maxMovesPerMinute, minGain], [['boxes/*'], 1000, 0.5]);
} finally {
  setRebalancing(null);
}
assertEqual(getRebalancing(), null);

// A selector that matches nothing throws, except in listMailboxes or with allowEmpty.
assertEqual(listMailboxes('bxoes/*'), []);
assertEqual(moveMailbox('bxoes/0', { site: 'site-0' }, { allowEmpty: true }), null);
assertEqual(getBriefcases('bxoes/*', recorder, { allowEmpty: true }), {});
assertThrows(() => getBriefcases('bxoes/*', recorder), 'NO_MATCH', /bxoes/);
assertThrows(() => waitUntilHandled([]), 'NO_MATCH');
const notFound = assertThrows(() => sendMessage('boxes/none', 1), 'MAILBOX_NOT_FOUND', /boxes\/none/);
assertEqual([notFound.retryable, notFound.outcome], [false, 'notApplied']);

// A bulk call attempts every item and keeps the results of those that succeed.
const bulk = assertThrows(() => detachGroup(['boxes/none', 'boxes/0'], recorder), 'MAILBOX_NOT_FOUND');
assertEqual([bulk.succeeded, bulk.failed, bulk.unknown], [['boxes/0'], ['boxes/none'], []]);
assertEqual(bulk.errors['boxes/none'].code, 'MAILBOX_NOT_FOUND');
assertEqual(bulk.briefcases, { 'boxes/0': ['retained', 'new'] });

assertThrows(() => createMailbox('boxes/3', { stie: 'site-0' }), 'INVALID_ARGUMENT', /'stie'/);
assertThrows(() => createMailboxes([{ name: 'boxes/3', group: recorder }]), 'INVALID_ARGUMENT', /'group'/);
assertThrows(() => attachGroup('boxes/1', recorder, { maxCelsius: 85 }), 'INVALID_ARGUMENT', /'maxCelsius'/);
assertThrows(() => moveMailbox('boxes/1', 'site-0'), 'INVALID_ARGUMENT', /site-0/);
assertThrows(() => moveMailbox('boxes/1', { site: undefined }), 'INVALID_ARGUMENT', /target/);
assertThrows(() => createMailbox('x'.repeat(257)), 'LIMIT_EXCEEDED', /257.*256/);
assertThrows(() => sendMessage('boxes/1', new Uint8Array(5 << 20)), 'LIMIT_EXCEEDED', /4194304/);

deleteMailbox('boxes/*');
assertEqual(listMailboxes('boxes/*'), []);

const nestArrays = (depth) => JSON.parse('['.repeat(depth) + ']'.repeat(depth));
createMailbox('deep-params', { groups: [[recorder, { params: nestArrays(64) }]] });
replaceGroup('deep-params', recorder, { params: nestArrays(64) });
assertThrows(() => replaceGroup('deep-params', recorder, { params: nestArrays(65) }), 'LIMIT_EXCEEDED');
deleteMailbox('deep-params');
