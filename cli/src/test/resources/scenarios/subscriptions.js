import { assertEqual } from './support/assertions.js';

createMailbox('subscribed', { site: 'site-0' });
for (const body of ['a', 'b', 'c']) sendMessage('subscribed', body);

const first = openSubscription('subscribed', 'reader');
const messages = first.poll();
assertEqual(messages.map((message) => message.body), ['a', 'b', 'c']);
assertEqual(Object.keys(messages[0]), ['body', 'sender', 'sequence', 'offset', 'acceptedAtMs']);
assertEqual(first.poll({ timeoutMs: 50 }), []);
first.acknowledge(messages[1].offset);
first.close();

// The cursor and the offsets survive a move.
moveMailbox('subscribed', { site: 'site-1' });
const second = openSubscription('subscribed', 'reader');
assertEqual(second.poll(), [messages[2]]);
assertEqual(describeMailbox('subscribed').subscriptions.map((subscription) => subscription.name), ['reader']);
second.delete();
assertEqual(describeMailbox('subscribed').subscriptions, []);
