import { assertEqual, assertMatches, assertThrows, readRecorded, recorder, waitUntil } from './support/assertions.js';

try {
  setController({}, { allowCreate: ({ mailbox }) => !mailbox.startsWith('controlled/reserved') || 'the prefix is reserved' });
  const veto = assertThrows(() => createMailbox('controlled/reserved-1'), 'VETOED', /the prefix is reserved/);
  assertEqual([veto.retryable, veto.outcome, describeMailbox('controlled/reserved-1')], [false, 'notApplied', null]);

  setController({ site: 'site-2' }, { allowArrival: ({ mailbox }) => !mailbox.startsWith('controlled/') || 'the site is closed' });
  createMailbox('controlled/a', {
    site: 'site-0',
    controller: {
      allowAttach: ({ group }) => group !== 'intruder' || 'the group is not approved',
      allowSender: ({ sender }) => sender !== 'blocked-device' || 'the device is blocked',
    },
  });
  assertThrows(() => moveMailbox('controlled/a', { site: 'site-2' }), 'VETOED', /the site is closed/);
  assertEqual(moveMailbox('controlled/a', { site: 'site-1' }).site, 'site-1');

  // The mailbox's controller has moved with it.
  assertThrows(() => attachGroup('controlled/a', { ...recorder, name: 'intruder' }), 'VETOED', /not approved/);
  attachGroup('controlled/a', recorder);
  const sender = openSender('blocked-device');
  sender.send('controlled/a', 'refused');
  assertThrows(() => sender.flush(), 'VETOED', /the device is blocked/);
  sendMessage('controlled/a', 'accepted');
  assertEqual(readRecorded('controlled/a'), ['accepted']);

  setController({ mailbox: 'controlled/a' }, {
    allowDetach: ({ group, force }) => `no detach of ${group} with force ${force}`,
    allowDelete: ({ force, location }) => `no delete at ${location.site} with force ${force}`,
    allowSubscribe: ({ subscription }) => subscription === 'report' || 'the mailbox is private',
  });
  assertThrows(() => detachGroup('controlled/a', recorder), 'VETOED', /no detach of recorder with force false/);
  assertThrows(() => deleteMailbox('controlled/a', { force: true }), 'VETOED', /no delete at site-1 with force true/);
  assertThrows(() => openSubscription('controlled/a', 'other'), 'VETOED', /private/);
  openSubscription('controlled/a', 'report').delete();

  // A vetoed effect becomes a dead letter.
  setController({ mailbox: 'controlled/a' }, '{ allowMove: () => "the mailbox is pinned" }');
  assertThrows(() => moveMailbox('controlled/a', { site: 'site-0' }), 'VETOED', /pinned/);
  attachGroup('controlled/a', defineGroup('mover', { onAttach: (ctx) => ctx.moveMailbox({ site: 'site-0' }) }));
  waitUntil(() => listDeadLetters('controlled/a').length === 1);
  assertMatches(listDeadLetters('controlled/a')[0].error.message, /pinned/);
  assertThrows(() => setController({ site: undefined }, {}), 'INVALID_ARGUMENT', /site/);
} finally {
  setController({}, null);
  setController({ site: 'site-2' }, null);
}
setController({ mailbox: 'controlled/a' }, null);
createMailbox('controlled/reserved-1');
assertEqual(moveMailbox('controlled/a', { site: 'site-2' }).site, 'site-2');
deleteDeadLetters('controlled/a');
deleteMailbox('controlled/*');
