// Grows one kind of state without end, until the cluster refuses it or SECONDS have passed. Meanwhile another mailbox
// must keep working. Run it on a new cluster with a small heap, and then check `postrider status`.
//
//   postrider run benchmarks/heap-growth.js CASE [SECONDS]

const [caseName, seconds = 60] = args;
const SHORT_TIMEOUT = { timeoutMs: 10_000 };
const listNames = (prefix, count) => Array.from({ length: count }, (_, index) => `${prefix}/${index}`);
const createAll = (names, groups = []) => createMailboxes(names.map((name) => ({ name, groups })));

const bystander = defineGroup('bystander', {
  createBriefcase: () => ({ padding: 'x'.repeat(2000), sequences: [] }),
  onMessage(message, ctx) {
    ctx.briefcase.sequences.push(message.sequence);
    ctx.setTimer('silence', 3_600_000);
  },
  onTimer() {},
});

const timerSetter = defineGroup('timerSetter', {
  onMessage({ offset }, ctx) {
    for (let index = 0; index < 100; index++) ctx.setTimer(`request-${offset}-${index}`, 86_400_000);
  },
  onTimer() {},
});

const collector = defineGroup('collector', {
  createBriefcase: () => ({}),
  onMessage({ offset }, ctx) {
    ctx.briefcase[`key-${offset}`] = Array.from({ length: 100 }, (_, index) => ({ offset, index }));
  },
});

const forwarder = defineGroup('forwarder', {
  onMessage({ body }, ctx) {
    for (let index = 0; index < body.count; index++) ctx.send(body.destination ?? ctx.mailbox, body);
  },
});

const sender = openSender();

/** Returns a step that offers `messageCount` messages, spread over `mailboxCount` new mailboxes. */
function createSendingStep(mailboxCount, groups, body, messageCount = 1000) {
  const names = listNames('growing', mailboxCount);
  createAll(names, groups);
  return () => {
    for (let index = 0; index < messageCount; index++) sender.trySend(names[index % mailboxCount], body);
    sender.flush(SHORT_TIMEOUT);
    return messageCount;
  };
}

function createForwardingStep(mailboxCount, destination) {
  createMailbox('unread');
  return createSendingStep(mailboxCount, [forwarder], { destination, count: 100 });
}

const cases = {
  senders() {
    const names = listNames('growing', 100);
    createAll(names, [defineGroup('sink', { onMessage() {} })]);
    return () => {
      const senders = Array.from({ length: 200 }, () => openSender());
      for (const unclosed of senders) for (const name of names) unclosed.send(name, 0);
      for (const unclosed of senders) unclosed.flush(SHORT_TIMEOUT);
      return senders.length * names.length;
    };
  },
  subscriptions() {
    createMailbox('growing');
    return (count) => {
      openSubscription('growing', `reader-${count}`).close();
      return 1;
    };
  },
  routes() {
    createMailbox('growing', { groups: [forwarder] });
    return (count) => {
      const names = listNames(`short-lived-${count}`, 5000);
      createAll(names);
      for (const destination of names) {
        sender.send(destination, 0);
        sender.send('growing', { destination, count: 1 });
      }
      sender.flush();
      waitUntilHandled('growing');
      deleteMailbox(names, { force: true });
      return names.length;
    };
  },
  timers: () => createSendingStep(1, [timerSetter], 0),
  'timers-many': () => createSendingStep(200, [timerSetter], 0),
  'briefcases-many': () => createSendingStep(200, [collector], 0),
  backlog: () => createSendingStep(1, [], 0, 100_000),
  'backlog-many': () => createSendingStep(200, [], 0, 100_000),
  outbox: () => createForwardingStep(1, 'unread'),
  'outbox-many': () => createForwardingStep(200, 'unread'),
  'dead-letters-many': () => createForwardingStep(200, 'missing'),
  cycle: () => createSendingStep(1, [forwarder], { count: 10 }),
};

if (!Object.hasOwn(cases, caseName)) throw new Error(`CASE is ${caseName}; expected ${Object.keys(cases).join(', ')}`);
createMailbox('bystander', { groups: [bystander] });
const runStep = cases[caseName]();
let count = 0;
let stepCount = 0;
let refusal = 'none';
for (const endMs = Date.now() + seconds * 1000; Date.now() < endMs && refusal === 'none'; stepCount++) {
  try {
    count += runStep(count);
  } catch (error) {
    refusal = `${error.code}: ${error.message}`;
  }
  sendMessage('bystander', 0);
}
console.log(`${caseName}: ${count} accepted; refusal: ${refusal}`);
waitUntilHandled('bystander');
console.log(`the bystander handled ${getBriefcase('bystander', 'bystander').sequences.length} of ${stepCount}`);
