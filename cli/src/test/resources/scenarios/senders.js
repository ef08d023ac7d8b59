import { assertEqual, assertThrows, readRecorded, recorder } from './support/assertions.js';

const order = defineGroup('order', {
  createBriefcase: () => ({ messageCount: 0, mismatchCount: 0 }),
  onMessage({ body, sequence }, { briefcase }) {
    if (body !== ++briefcase.messageCount || body !== sequence) briefcase.mismatchCount++;
  },
});
createMailbox('senders/order', { groups: [order] });

// Pipelined messages keep their order across moves.
const first = openSender('senders-device');
assertEqual(first.getLastSequence('senders/order'), 0);
for (let sequence = 1; sequence <= 10_000; sequence++) {
  first.send('senders/order', sequence);
  if (sequence % 1000 === 0) moveMailbox('senders/order', { site: `site-${(sequence / 1000) % 3}` });
}
first.flush();

// A new instance fences the earlier one and continues its numbering.
const second = openSender('senders-device');
assertEqual(second.getLastSequence('senders/order'), 10_000);
assertEqual(second.trySend('senders/order', 10_001), true);
second.close();
assertThrows(() => (first.send('senders/order', -1), first.flush()), 'SENDER_FENCED');
waitUntilHandled('senders/order');
assertEqual(getBriefcase('senders/order', order), { messageCount: 10_001, mismatchCount: 0 });

// An unknown mailbox does not affect the sender's other mailboxes.
createMailbox('senders/other', { groups: [recorder] });
const unnamed = openSender();
unnamed.send('senders/unknown', 'lost');
unnamed.send('senders/other', 'delivered');
assertThrows(() => unnamed.flush(), 'MAILBOX_NOT_FOUND', /senders\/unknown/);
assertEqual(readRecorded('senders/other'), ['delivered']);
