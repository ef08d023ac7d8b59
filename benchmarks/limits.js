// Tries the default size limits just below and just above their values, and prints the time of each step.
//
//   postrider run benchmarks/limits.js fill [PART...]      PART: message, briefcase or backlog
//   postrider run benchmarks/limits.js check [PART...]     after a restart of the cluster

const MIB = 1 << 20;
const [phase, ...selectedParts] = args;
const lastSite = listNodes().at(-1).site;
const firstSite = listNodes()[0].site;

function measureStep(label, action) {
  const startMs = performance.now();
  const result = action();
  console.log(`${label}: ${Math.round(performance.now() - startMs)} ms`);
  return result;
}

function assertEqual(actual, expected) {
  if (actual !== expected) throw new Error(`got ${actual}; expected ${expected}`);
}

function assertRefused(expectedCode, action) {
  try {
    action();
  } catch (error) {
    console.log(`refused: ${error.message}`);
    return assertEqual(error.code, expectedCode);
  }
  throw new Error(`the call succeeded; expected ${expectedCode}`);
}

const keeper = defineGroup('keeper', {
  createBriefcase: () => ({}),
  onMessage({ body }, ctx) {
    ctx.briefcase[body.key] = body.bytes;
  },
});

const counter = defineGroup('counter', {
  createBriefcase: () => ({ count: 0 }),
  onMessage(message, ctx) {
    if (message.sequence !== ++ctx.briefcase.count) throw new Error(`sequence ${message.sequence} is out of order`);
  },
});

const parts = {
  message: {
    fill(name) {
      measureStep('send 4 MiB', () => sendMessage(name, new Uint8Array(4 * MIB - 5).fill(7)));
      assertRefused('LIMIT_EXCEEDED', () => sendMessage(name, new Uint8Array(4 * MIB - 4)));
    },
    check(name) {
      const messages = openSubscription(name, 'reader').poll();
      assertEqual(messages.map(({ body }) => `${body.length}:${body.at(-1)}`).join(), `${4 * MIB - 5}:7`);
    },
  },
  briefcase: {
    fill(name) {
      attachGroup(name, keeper);
      const storeEntry = (index) => sendMessage(name, { key: `k${index}`, bytes: new Uint8Array(MIB - 64).fill(index) });
      measureStep('fill 256 MiB', () => {
        for (let index = 0; index < 256; index++) storeEntry(index);
        waitUntilHandled(name);
      });
      storeEntry(256);
      measureStep('suspend', () => assertRefused('GROUP_SUSPENDED', () => waitUntilHandled(name)));
    },
    check(name) {
      const entries = Object.entries(measureStep('read 256 MiB', () => getBriefcase(name, 'keeper')));
      assertEqual(entries.length, 256);
      for (const [key, bytes] of entries) assertEqual(`k${bytes[MIB - 65]}`, key);
    },
  },
  backlog: {
    fill(name) {
      const body = new Uint8Array(MIB);
      const sender = openSender();
      measureStep('fill 1 GiB', () => {
        for (let index = 0; index < 1024; index++) sender.send(name, body);
        sender.close();
      });
      measureStep('refuse', () => assertRefused('BACKLOG_FULL', () => sendMessage(name, 1)));
    },
    check(name) {
      attachGroup(name, counter);
      measureStep('handle 1 GiB', () => waitUntilHandled(name));
      assertEqual(getBriefcase(name, 'counter').count, 1024);
    },
  },
};

for (const part of selectedParts.length > 0 ? selectedParts : Object.keys(parts)) {
  const name = `limits/${part}`;
  if (phase === 'fill') {
    createMailbox(name, { site: firstSite });
    parts[part].fill(name);
    measureStep(`move the ${part}`, () => moveMailbox(name, { site: lastSite }));
  } else {
    parts[part].check(name);
    deleteMailbox(name, { force: true });
  }
}
