import { assertEqual, assertThrows, readRecorded, recorder } from './support/assertions.js';

const definition = {
  createBriefcase: () => [],
  migrateBriefcase: (readings) => [...readings, 'migrated'],
  onMessage: ({ body, sender, sequence }, ctx) => void ctx.briefcase.push(`${sender} ${sequence} ${body[ctx.params.sensor].celsius}`),
};
const check = defineGroup('check', definition);
const rigs = ['repair/suspending', 'repair/skipping'];
createMailbox(rigs[0], { groups: [recorder, check], params: { sensor: 'core' } });
createMailbox(rigs[1], { site: 'site-0', groups: [recorder, check], params: { sensor: 'core' }, onError: 'deadLetter' });
const subscription = openSubscription(rigs[1], 'archive');
const bodies = [{ top: { celsius: 1 }, side: { celsius: 2 } }, { top: { celsius: 3 } }];
const sender = openSender('probe');
for (const rig of rigs) for (const body of bodies) sender.send(rig, body);
sender.close();

waitUntilHandled(rigs, { onSuspended: 'report' });
const failures = listSuspendedGroups('repair/*').map(({ mailbox, group, subject, message }) => [mailbox, group, subject, message.body]);
assertEqual(failures, [[rigs[0], 'check', 'onMessage', bodies[0]]]);

// New params resume a suspended group, and do not migrate the briefcase.
setParams([rigs[0], { name: rigs[1], params: { sensor: 'side' } }], 'check', { params: { sensor: 'top' } });
waitUntilHandled(rigs[0]);
assertEqual(getBriefcase(rigs[0], check), ['probe 1 1', 'probe 2 3']);

// A replay reaches only its own group, and becomes a dead letter again if it fails again.
assertEqual(replayDeadLetters('repair/*'), 2);
assertEqual(waitUntilHandled(rigs).map((group) => group.deadLetterCount), [1]);
const letters = listDeadLetters(rigs);
assertEqual(letters.map(({ message }) => [message.sequence, message.body]), [[2, bodies[1]]]);
setParams('repair/*', check, { params: { sensor: 'top' } });
assertEqual([replayDeadLetters(letters), replayDeadLetters(letters)], [1, 0]);
moveMailbox(rigs[1], { site: 'site-1' });
assertEqual(waitUntilHandled(rigs), []);
assertEqual(getBriefcase(rigs[1], check), ['probe 1 2', 'probe 2 3']);
assertEqual([readRecorded(rigs[1]), subscription.poll().map(({ body }) => body)], [bodies, bodies]);

// New params do not bypass a migration that has failed.
replaceGroup(rigs[0], defineGroup('check', { ...definition, migrateBriefcase: () => null.member }));
assertThrows(() => waitUntilHandled(rigs[0]), 'GROUP_SUSPENDED');
setParams(rigs[0], check, { params: { sensor: 'side' } });
assertThrows(() => waitUntilHandled(rigs[0]), 'GROUP_SUSPENDED');
assertEqual(listSuspendedGroups(rigs).map(({ subject, message }) => [subject, message]), [['migrateBriefcase', null]]);

// A failed send is repeated, but no letter is if one of them has no message.
createMailbox('repair/source', {
  groups: defineGroup('source', {
    onAttach(ctx) {
      ctx.send('repair/late', 'alert');
      ctx.detachGroup('repair/late', 'recorder');
    },
  }),
});
assertThrows(() => waitUntilHandled('repair/source'), 'DEAD_LETTERS');
createMailbox('repair/late', { groups: recorder });
assertThrows(() => replayDeadLetters('repair/source'), 'DEAD_LETTERS', /detachGroup repair\/late/);
assertEqual(replayDeadLetters(listDeadLetters('repair/source').filter(({ message }) => message)), 1);
waitUntilHandled('repair/source', { onUndelivered: 'report' });
assertEqual(readRecorded('repair/late'), ['alert']);

assertThrows(() => setParams(rigs, check), 'INVALID_ARGUMENT', /'params' is missing/);
assertThrows(() => setParams([{ name: 'repair/*', params: {} }], check), 'INVALID_ARGUMENT', /glob/);
assertThrows(() => setParams(rigs, 'none', { params: {} }), 'GROUP_NOT_FOUND');
deleteMailbox('repair/*', { force: true });
