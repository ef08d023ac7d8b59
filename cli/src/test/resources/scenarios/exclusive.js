import { assertEqual, assertThrows } from './support/assertions.js';

// Two readers get each message of templated mailboxes once, although a group has handled it before their first poll.
setMailboxTemplate('exclusive/*', { groups: defineGroup('consumer', { onMessage() {} }) });
const readers = [0, 1].map(() => openSubscription('exclusive/*', 'workers', { exclusive: true }));
assertEqual(listGlobSubscriptions(), [{ glob: 'exclusive/*', name: 'workers', owner: 'operator', sinkOrigin: null }]);
const sender = openSender('probe');
const expected = [];
for (let index = 0; index < 100; index++) {
  sender.send(`exclusive/${index % 20}`, index);
  expected.push(`exclusive/${index % 20} ${index}`);
}
sender.close();
waitUntilHandled('exclusive/*');
for (const site of ['site-0', 'site-1']) moveMailbox('exclusive/1', { site });
const received = [];
while (received.length < expected.length) {
  for (const reader of readers) {
    const messages = reader.poll(100);
    received.push(...messages.map((message) => `${message.mailbox} ${message.body}`));
    reader.acknowledge(messages);
  }
}
assertEqual(received.sort(), expected.sort());
assertEqual(readers.flatMap((reader) => reader.poll(100)), []);
deleteMailbox('exclusive/*');
for (const reader of readers) reader.delete();
sendMessage('exclusive/0', 0);
assertEqual(describeMailbox('exclusive/0').subscriptions, []);
deleteMailbox('exclusive/0');
removeMailboxTemplate('exclusive/*');

// A former holder, an offset and a reader that is not exclusive are refused.
createMailbox('exclusive-alerts');
sendMessage('exclusive-alerts', 'fire');
const first = openSubscription('exclusive-alerts', 'workers', { exclusive: true });
const [stale] = first.poll(60_000);
first.close();
const second = openSubscription(['exclusive-alerts'], 'workers', { exclusive: true });
const [message] = second.poll(60_000);
assertEqual(message.body, 'fire');
assertThrows(() => first.acknowledge(stale), 'LEASE_LOST', /has ended/);
assertThrows(() => second.acknowledge(message.offset), 'INVALID_ARGUMENT', /a result of poll/);
assertThrows(() => openSubscription('exclusive-alerts', 'workers'), 'INVALID_ARGUMENT', /is exclusive/);
second.acknowledge(message);
second.delete();
assertEqual(describeMailbox('exclusive-alerts').subscriptions, []);
