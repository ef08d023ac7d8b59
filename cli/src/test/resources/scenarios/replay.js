import { assertEqual, assertMatches, assertThrows, readRecorded, recorder, waitUntil } from './support/assertions.js';

const retention = { maxAgeMs: 3600_000 };
const listGroups = (name) => Object.fromEntries(describeMailbox(name).groups.map((group) => [group.name, group]));
const listBodies = (name, group) => listRecordedEffects(name, group)[name].effects.map((effect) => effect.body);

function sendAll(name, bodies) {
  for (const body of bodies) sendMessage(name, body);
  waitUntilHandled(name);
}

const forwarder = defineGroup('forwarder', {
  createBriefcase: () => [],
  onMessage({ body }, ctx) {
    if (body === ctx.params.badBody) throw new RangeError('bad reading');
    ctx.briefcase.push(body * (ctx.params.factor ?? 1));
    if (ctx.params.output) ctx.send(ctx.params.output, body);
  },
});

function createRig(name, groups = [recorder]) {
  createMailbox(`${name}/output`, { groups: recorder });
  createMailbox(name, { site: 'site-0', groups, retention });
  sendAll(name, [1, 2]);
  moveMailbox(name, { site: 'site-1' });
  sendAll(name, [3]);
  return { output: `${name}/output` };
}

// Replayed effects are recorded, and live ones are delivered.
let params = createRig('replay/attach');
attachGroup('replay/attach', forwarder, { from: 'start', params });
attachGroup('replay/attach', forwarder, { from: 'start', params });
assertThrows(() => attachGroup('replay/attach', recorder, { from: 'start' }), 'GROUP_CONFLICT');
sendAll('replay/attach', [4]);
assertEqual(getBriefcase('replay/attach', forwarder), [1, 2, 3, 4]);
assertEqual(readRecorded(params.output), [4]);
const { messages } = readMessages('replay/attach');
const { effects, droppedCount } = listRecordedEffects('replay/attach', forwarder)['replay/attach'];
assertEqual(droppedCount, 0);
assertEqual(
  effects.map(({ type, mailbox, body, offset }) => [type, mailbox, body, offset]),
  messages.slice(0, 3).map(({ body, offset }) => ['send', params.output, body, offset]),
);
// A slow call blocks this sender, and the postponement before its next message takes an offset too.
const liveOffset = messages[2].offset + 1;
assertEqual(listGroups('replay/attach').forwarder.replay, {
  fromOffset: 0,
  nextOffset: liveOffset,
  liveOffset,
  finished: true,
  gaps: [],
  error: null,
});

// The other starts, and delivered effects.
params = createRig('replay/starts');
const second = readMessages('replay/starts').messages[1];
attachGroup('replay/starts', forwarder, { from: { offset: second.offset }, params, replayEffects: 'deliver' });
assertEqual(getBriefcase('replay/starts', forwarder), [2, 3]);
waitUntilHandled('replay/starts');
assertEqual(readRecorded(params.output), [2, 3]);
replaceGroup('replay/starts', forwarder, { from: { timeMs: second.acceptedAtMs } });
waitUntilHandled('replay/starts');
assertEqual(
  getBriefcase('replay/starts', forwarder),
  readMessages('replay/starts', { fromMs: second.acceptedAtMs }).messages.map(({ body }) => body),
);

// A replacement that fails leaves the old group in charge. A sound one takes over, and repeats no effect.
params = { output: 'replay/replace/output' };
createRig('replay/replace', [{ group: forwarder, params }]);
replaceGroup('replay/replace', forwarder, { from: 'start', params: { ...params, badBody: 2 } });
const badOffset = readMessages('replay/replace').messages[1].offset;
assertThrows(() => waitUntilHandled('replay/replace'), 'GROUP_SUSPENDED', new RegExp(`offset ${badOffset}: .*bad reading`));
sendMessage('replay/replace', 4);
waitUntil(() => readRecorded(params.output).length === 4);
assertEqual(getBriefcase('replay/replace', forwarder), [1, 2, 3, 4]);
assertEqual(listGroups('replay/replace').forwarder.state, 'active');
assertMatches(listGroups('replay/replace').forwarder.replay.error.message, /bad reading/);
assertEqual(listSuspendedGroups('replay/replace')[0].message.body, 2);
replaceGroup('replay/replace', forwarder, { from: 'start', params: { ...params, factor: 10 } });
sendAll('replay/replace', [5]);
assertEqual(getBriefcase('replay/replace', forwarder), [10, 20, 30, 40, 50]);
assertEqual(readRecorded(params.output), [1, 2, 3, 4, 5]);
assertEqual(describeMailbox('replay/replace').groups.length, 1);

// A failing message of the history is skipped like a live one, and a partial briefcase is not returned.
createRig('replay/skip');
attachGroup('replay/skip', forwarder, { from: 'start', params: { badBody: 2 } });
assertThrows(() => getBriefcase('replay/skip', forwarder), 'GROUP_SUSPENDED', /bad reading/);
assertThrows(() => setRetention('replay/skip', null), 'INVALID_ARGUMENT', /is replaying/);
resumeGroup('replay/skip', forwarder, { skip: true });
assertEqual(getBriefcase('replay/skip', forwarder), [1, 3]);
assertEqual(listDeadLetters('replay/skip')[0].message.body, 2);

// A shadow needs no retention, and leaves the retained messages to the first group.
createMailboxes(['replay/shadow', 'replay/shadow/output']);
attachGroup('replay/shadow', forwarder, { shadow: true, params: { output: 'replay/shadow/output' } });
sendAll('replay/shadow', [1, 2]);
assertEqual(listBodies('replay/shadow', forwarder), [1, 2]);
assertEqual(describeMailbox('replay/shadow/output').backlog, 0);
assertThrows(() => attachGroup('replay/shadow', recorder, { from: 'start' }), 'INVALID_ARGUMENT', /has no retention/);
attachGroup('replay/shadow', recorder);
assertEqual(readRecorded('replay/shadow'), [1, 2]);

// The oldest recorded effects make space for the latest.
const sender = openSender('replay');
for (let value = 3; value <= 5000; value++) sender.send('replay/shadow', value);
sender.close();
waitUntilHandled('replay/shadow');
const overflow = listRecordedEffects('replay/shadow', forwarder)['replay/shadow'];
assertEqual([overflow.droppedCount > 0, overflow.effects[0].body], [true, overflow.droppedCount + 1]);
assertEqual(overflow.effects.at(-1).body, 5000);

// A range that is not retained is named.
createMailbox('replay/late', { groups: recorder });
sendAll('replay/late', [1, 2]);
setRetention('replay/late', retention);
sendAll('replay/late', [3]);
assertThrows(() => attachGroup('replay/late', forwarder, { from: 'start' }), 'MISSED_MESSAGES', /offsets 0 to 1 /);
const endOffset = readMessages('replay/late').messages.at(-1).offset + 1;
const attachAfterEnd = () => attachGroup('replay/late', forwarder, { from: { offset: endOffset + 1 } });
assertThrows(attachAfterEnd, 'INVALID_ARGUMENT', new RegExp(`is ${endOffset}`));
assertEqual(attachGroup('replay/late', forwarder, { from: 'start', force: true }), { 'replay/late': 2 });
assertEqual(getBriefcase('replay/late', forwarder), [3]);
assertEqual(listGroups('replay/late').forwarder.replay.gaps, [{ fromOffset: 0, beforeOffset: 2, reason: 'notRetained' }]);

// A watchdog finds the silences of the past, also the last one, and delivers none of their alarms.
const watchdog = defineGroup('watchdog', {
  createBriefcase: () => [],
  onMessage: (_, ctx) => ctx.setTimer('silence', 300),
  onTimer(_, ctx) {
    ctx.briefcase.push(ctx.nowMs);
    ctx.send('replay/watchdog/output', ctx.nowMs);
  },
});
createRig('replay/watchdog');
sleep(700);
sendAll('replay/watchdog', [4]);
sleep(700);
attachGroup('replay/watchdog', watchdog, { from: 'start' });
const alarms = getBriefcase('replay/watchdog', watchdog);
assertEqual(alarms.length >= 2, true);
assertEqual(listBodies('replay/watchdog', watchdog), alarms);
sendAll('replay/watchdog', [5]);
waitUntil(() => readRecorded('replay/watchdog/output').length === 1);
assertEqual(readRecorded('replay/watchdog/output')[0] > alarms.at(-1), true);

// Replayed runs see the location of the live ones, and the moves that no group has handled.
const traveller = defineGroup('traveller', {
  createBriefcase: () => [],
  onAttach: (ctx) => ctx.briefcase.push(`attach ${ctx.location.site}`),
  onMessage: ({ body }, ctx) => ctx.briefcase.push(`${body} ${ctx.location.site}`),
  onArrival: (ctx) => ctx.briefcase.push(`arrival ${ctx.location.site}`),
});
createRig('replay/location');
moveMailbox('replay/location', { site: 'site-2' });
sendAll('replay/location', [4]);
attachGroup('replay/location', traveller, { from: 'start' });
assertEqual(getBriefcase('replay/location', traveller), [
  'attach site-0',
  '1 site-0',
  '2 site-0',
  'arrival site-1',
  '3 site-1',
  'arrival site-2',
  '4 site-2',
]);

// An alarm that a buffered device has yet to confirm is live, also behind a relay.
const relayedWatchdog = defineGroup('relayedWatchdog', {
  onMessage: (_, ctx) => ctx.setTimer('silence', 5000),
  onTimer: (_, ctx) => ctx.send('replay/relayed/output', 'silent'),
});
createMailbox('replay/relayed/output', { groups: recorder });
createMailbox('replay/relayed', { groups: recorder, retention });
createMailbox('replay/relay', { groups: forwarder, params: { output: 'replay/relayed' } });
const device = openSender('replay/device');
const startMs = Date.now() - 60_000;
for (const timeMs of [0, 7000]) device.send('replay/relay', timeMs, { sentAtMs: startMs + timeMs });
device.flush();
waitUntilHandled('replay/relay', { transitive: true });
attachGroup('replay/relayed', relayedWatchdog, { from: 'start' });
assertEqual(listBodies('replay/relayed', relayedWatchdog), ['silent']);
device.send('replay/relay', 14_000, { sentAtMs: startMs + 14_000 });
device.flush();
waitUntilHandled('replay/relay', { transitive: true });
assertEqual(readRecorded('replay/relayed/output'), ['silent']);

for (const [options, pattern] of [
  [{ from: 'begin' }, /from must be 'start'/],
  [{ from: { offset: 1, timeMs: 1 } }, /both/],
  [{ from: { offset: -1 } }, /offset/],
  [{ replayEffects: 'deliver' }, /needs the option 'from'/],
  [{ from: 'start', replayEffects: 'deliver' }, /the old code has delivered/],
  [{ from: 'start', immediate: true }, /exclude each other/],
]) {
  assertThrows(() => replaceGroup('replay/attach', forwarder, options), 'INVALID_ARGUMENT', pattern);
}
