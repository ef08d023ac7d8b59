// Usage: postrider run upgrade.js PHASE [RELEASE | FINAL_SEQUENCE]. The clients of scenario_upgrade.py.
import { serializeValue } from './values.js';

const listNames = (prefix, length) => Array.from({ length }, (_, index) => `${prefix}/${index}`);
const sources = listNames('source', 24);

const forwarder = defineGroup('forwarder', {
  createBriefcase: () => ({ count: 0, wrongCount: 0, tickCount: 0, cancelledCount: 0 }),
  onAttach(ctx) {
    ctx.setTimer('tick', 200, { repeat: true });
  },
  onMessage({ body, sequence }, ctx) {
    if (body !== ++ctx.briefcase.count || body !== sequence) ctx.briefcase.wrongCount++;
    ctx.setTimer('cancelled', 1);
    ctx.cancelTimer('cancelled');
    ctx.send('sink', body);
  },
  onTimer(name, ctx) {
    ctx.briefcase[`${name}Count`]++;
  },
});

const collector = defineGroup('collector', {
  createBriefcase: () => ({ counts: {}, wrongCount: 0 }),
  onMessage({ body, sender }, { briefcase }) {
    briefcase.counts[sender] = (briefcase.counts[sender] ?? 0) + 1;
    if (body !== briefcase.counts[sender]) briefcase.wrongCount++;
  },
});

const large = defineGroup('large', {
  createBriefcase: () => ({
    entries: new Map(Array.from({ length: 3000 }, (_, key) => [key, { count: 0, text: `${key}`.padEnd(1000, '.') }])),
  }),
  onMessage({ body }, { briefcase }) {
    briefcase.entries.get(body % 3000).count++;
  },
});

const java = {
  name: 'java',
  className: 'Counter',
  source: `import io.postrider.protocol.handler.*; import java.util.*;
    public final class Counter implements HandlerGroup<Map<String, Object>> {
      public Map<String, Object> createBriefcase(Object params) { return new HashMap<>(Map.of("count", 0)); }
      public void onMessage(HandlerMessage message, HandlerContext<Map<String, Object>> context) {
        context.getBriefcase().compute("count", (key, count) -> ((Number) count).intValue() + 1);
      }
    }`,
};

const recorder = defineGroup('recorder', {
  createBriefcase: () => ({ events: [] }),
  onMessage({ body }, ctx) {
    if (body === ctx.params.failsOn) throw new Error('permanent failure');
    if (body === 'set') ctx.setTimer('once', 20_000);
    ctx.briefcase.events.push(body);
    ctx.log('handled');
  },
  onTimer(name, ctx) {
    ctx.briefcase.events.push(name);
  },
});

const VALUE = [Number.NaN, -0.5, 2 ** 40, -(7n ** 30n), new Date(1), new Map([[1, new Set(['é😀'])]]), Uint8Array.of(0, 255)];

function getErrorCode(call) {
  try {
    call();
    return null;
  } catch (error) {
    return error.code;
  }
}

/** Can be repeated, also by the new release. */
function createApplication() {
  createMailbox('sink', { groups: collector });
  createMailboxes(sources, { groups: forwarder });
  attachGroup(sources, java);
  attachGroup(sources.slice(0, 2), large, { timeoutMs: 10_000 });
  createMailboxes(['values', 'timer', 'suspended'], { groups: recorder, params: { failsOn: 'bad' } });
  createMailbox('skipping', { groups: recorder, params: { failsOn: 'bad' }, onError: 'deadLetter' });
  createMailboxes(['retaining', 'subscribed', 'http']);
  createMailbox('guarded', { controller: { allowAttach: () => 'no group' } });
}

function createIdleState() {
  setController({}, { allowCreate: ({ mailbox }) => mailbox !== 'forbidden' || 'no such name' });
  const subscription = openSubscription('subscribed', 'reader');
  for (const mailbox of ['suspended', 'skipping', 'retaining', 'subscribed']) {
    for (const body of ['first', 'bad', 'last']) sendMessage(mailbox, body);
  }
  subscription.acknowledge(subscription.poll()[0].offset);
  sendMessage('values', VALUE);
  // Only 0.4.0 accepts a constant that reads the clock.
  const loadTime = args[1] === '0.4.0' ? 'Date.now()' : Date.now();
  const source = `{ loadedAtMs: ${loadTime}, onMessage({ body }, ctx) { ctx.briefcase.events = [body, this.loadedAtMs]; } }`;
  createMailbox('initializer', { groups: defineGroup('recorder', source) });
  createMailbox('timed', { controller: `{ loadedAtMs: ${loadTime}, allowMove() { return this.loadedAtMs > 0; } }` });
  waitUntilHandled('*', { onSuspended: 'report' });
}

/** Prints the last acknowledged sequence until the process is killed. */
function sendMessages() {
  sendMessage('timer', 'set');
  const sender = openSender('numbered');
  for (let sequence = 1; ; sequence++) {
    for (const mailbox of sources) sender.send(mailbox, sequence);
    if (sequence % 5 > 0) continue;
    sender.flush();
    console.log(sequence);
  }
}

function moveSources() {
  for (let index = 0; ; index++) moveMailbox([...sources, 'sink'], { site: `site-${index % 3}` });
}

function readState(finalSequence) {
  const sender = openSender('numbered');
  const savedSequences = sources.map((mailbox) => sender.getLastSequence(mailbox));
  moveMailbox('*', { site: 'site-1' });
  sources.forEach((mailbox, index) => {
    for (let sequence = savedSequences[index] + 1; sequence <= finalSequence; sequence++) sender.send(mailbox, sequence);
  });
  sender.close();
  waitUntilHandled(sources, { transitive: true });
  const readEvents = (mailbox) => waitUntilHandled(mailbox) && getBriefcase(mailbox, recorder).events;
  const suspension = getErrorCode(() => waitUntilHandled('suspended'));
  const deadLetters = listDeadLetters('*').map(({ mailbox, message }) => [mailbox, message.body]);
  replaceGroup(['suspended', 'skipping'], recorder, { params: {} });
  replayDeadLetters('skipping');
  createApplication();
  attachGroup('retaining', recorder);
  const loadTimes = ['site-2', 'site-0'].map((site) => {
    moveMailbox('initializer', { site });
    setParams('initializer', 'recorder', { params: { site } });
    sendMessage('initializer', 'first');
    return readEvents('initializer')[1];
  });
  const earlier = getBriefcases(sources, forwarder);
  for (const deadlineMs = Date.now() + 60_000; readEvents('timer').length < 2 && Date.now() < deadlineMs; ) sleep(200);
  // The single expiration may have preceded the first read, which leaves no time for a tick.
  let later = earlier;
  const hasTicked = (name) => later[name].tickCount > earlier[name].tickCount;
  for (const deadlineMs = Date.now() + 10_000; !sources.every(hasTicked) && Date.now() < deadlineMs; sleep(200)) {
    later = getBriefcases(sources, forwarder);
  }
  const sumCounts = ({ entries }) =>
    [...entries].reduce((sum, [key, { count, text }]) => sum + (text === `${key}`.padEnd(1000, '.') ? count : -1e9), 0);
  return {
    minSavedSequence: Math.min(...savedSequences),
    forwarders: sources.map((name) => {
      const { tickCount, ...counts } = later[name];
      return { ...counts, isTicking: tickCount > earlier[name].tickCount };
    }),
    java: Object.values(getBriefcases(sources, 'java')),
    large: Object.values(getBriefcases(sources.slice(0, 2), large)).map(sumCounts),
    sink: getBriefcase('sink', collector),
    isValueIntact: serializeValue(readEvents('values')) === serializeValue([VALUE]),
    suspension,
    isLoadTimeStable: loadTimes[0] === loadTimes[1] && Math.abs(Date.now() - loadTimes[0]) < 3_600_000,
    conflicts: [
      () => createMailbox('values', { groups: recorder, params: { failsOn: 'other' } }),
      () => createMailbox('sink', { groups: [collector, recorder] }),
      () => createMailbox('guarded', { controller: { allowAttach: () => true } }),
    ].map(getErrorCode),
    deadLetters,
    events: Object.fromEntries(['suspended', 'skipping', 'retaining', 'timer'].map((name) => [name, readEvents(name)])),
    unread: ['subscribed', 'http'].map((name) => openSubscription(name, 'reader').poll().map(({ body }) => body)),
    vetoes: [() => createMailbox('forbidden'), () => attachGroup('guarded', recorder)].map(getErrorCode),
  };
}

const phases = { createApplication, createIdleState, sendMessages, moveSources, readState };
console.log(JSON.stringify(phases[args[0]](Number(args[1])) ?? null));
