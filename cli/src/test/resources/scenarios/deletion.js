import { assertEqual, assertThrows, readRecorded, recorder, waitUntil } from './support/assertions.js';

const sum = defineGroup('sum', {
  createBriefcase: () => ({ total: 0 }),
  onMessage({ body }, ctx) {
    ctx.briefcase.total += body;
  },
  onDetach: (ctx) => ctx.send(ctx.params.destination, ctx.briefcase.total),
});
const relay = defineGroup('relay', { onMessage: ({ body }, ctx) => ctx.send(ctx.params.destination, body) });
const strict = defineGroup('strict', { onMessage: ({ body }) => void body.probe.celsius });

// A pipeline is deleted from its start, although no stage has sent anything yet and one rig has no message.
createMailbox('deletion/results', { groups: recorder });
createMailbox('deletion/pipeline/relay', { groups: relay, params: { destination: 'deletion/results' } });
createMailbox('deletion/pipeline/site', { groups: sum, params: { destination: 'deletion/pipeline/relay' } });
const rigs = [0, 1, 2, 3].map((index) => `deletion/pipeline/rig/${index}`);
createMailboxes(rigs, { groups: sum, params: { destination: 'deletion/pipeline/site' } });
for (const rig of rigs.slice(1)) sendMessage(rig, 10);
deleteMailbox('deletion/pipeline/*');
assertEqual([readRecorded('deletion/results'), listMailboxes('deletion/pipeline/*')], [[30], []]);

// A send that fails during the deletion keeps its mailbox, and the later stages.
createMailbox('deletion/broken/rig', { groups: sum, params: { destination: 'deletion/missing' } });
createMailbox('deletion/broken/site', { groups: recorder });
const broken = assertThrows(() => deleteMailbox('deletion/broken/*'), 'DEAD_LETTERS', /send deletion\/missing/);
assertEqual([broken.succeeded, broken.failed, broken.unknown], [[], ['deletion/broken/site'], ['deletion/broken/rig']]);
assertThrows(() => waitUntilHandled('deletion/broken/*', { onSuspended: 'report' }), 'DEAD_LETTERS', /send deletion\/missing/);
assertEqual(waitUntilHandled('deletion/broken/*', { onUndelivered: 'report' }).map(({ group }) => group), ['sum']);
assertEqual(deleteDeadLetters(listDeadLetters('deletion/broken/*')), 1);
waitUntil(() => describeMailbox('deletion/broken/rig') === null);

// A wait reports skipped messages, and only those that were listed can be deleted without force.
createMailbox('deletion/strict', { groups: strict, onError: 'deadLetter' });
function sendInvalidReading(body) {
  sendMessage('deletion/strict', body);
  return waitUntilHandled('deletion/strict');
}
const [report] = sendInvalidReading(1);
assertEqual([report.group, report.suspended, report.deadLetterCount, report.error.offset], ['strict', false, 1, 0]);
assertEqual(assertThrows(() => deleteMailbox('deletion/strict'), 'DEAD_LETTERS', /onMessage/).outcome, 'notApplied');
assertThrows(() => deleteDeadLetters('deletion/strict'), 'DEAD_LETTERS', /has not listed/);
const firstLetters = listDeadLetters('deletion/strict');
[2, 3, 4].forEach(sendInvalidReading);
assertEqual(deleteDeadLetters('deletion/strict'), 1);
assertThrows(() => deleteDeadLetters('deletion/strict'), 'DEAD_LETTERS', /has not listed/);
assertEqual(deleteDeadLetters(listDeadLetters('deletion/strict').filter(({ message }) => message.body === 3)), 1);
assertEqual(listDeadLetters('deletion/strict').map(({ message }) => message.body), [2, 4]);
deleteMailbox('deletion/strict', { force: true });
createMailbox('deletion/strict', { groups: strict, onError: 'deadLetter' });
sendInvalidReading(5);
assertThrows(() => deleteDeadLetters(firstLetters), 'DEAD_LETTERS');
assertThrows(() => deleteDeadLetters([{ mailbox: 'deletion/strict' }]), 'INVALID_ARGUMENT', /listDeadLetters/);
assertEqual([deleteDeadLetters([]), deleteDeadLetters('deletion/strict', { force: true })], [0, 1]);

// Messages that nobody has read also need force.
createMailbox('deletion/alerts');
sendMessage('deletion/alerts', 'overheated');
assertThrows(() => deleteMailbox('deletion/alerts'), 'UNREAD_MESSAGES', /no group or subscription/);
const subscription = openSubscription('deletion/alerts', 'pager');
assertThrows(() => deleteMailbox('deletion/alerts'), 'UNREAD_MESSAGES', /'pager'/);
subscription.acknowledge(subscription.poll()[0].offset);
deleteMailbox('deletion/*');
