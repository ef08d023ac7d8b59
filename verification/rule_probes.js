// Usage: postrider run rule_probes.js PROBE SETTINGS_JSON. The probes of commit timing, hidden losses and isolation.
import { ATTACH_OPTIONS, CALL_OPTIONS, pickRandom, settings } from './calls.js';
import { executor } from './groups.js';
import { listIndices, recorder, repeatProbe } from './round.js';

/** @typedef {import('./round.js').Round} Round */

/** Each body is an array of integers. The digest covers every identity that a commit could change. */
const identityDefinition = {
  phases: [{ name: 'idle' }, { name: 'idle' }, { name: 'heating' }],
  createBriefcase({ entryCount }) {
    const entries = new Map(Array.from({ length: entryCount }, (_, key) => [key, { count: 0, text: '.'.repeat(90) }]));
    const samples = new Int32Array(entryCount + 8);
    return { digest: 0, entries, latest: entries.get(0), marked: new Set(), queue: [], samples, view: samples };
  },
  onMessage({ body }, { briefcase, params }) {
    const { entries, marked, queue, samples } = briefcase;
    for (const number of body) {
      const key = Math.floor(number / 100) % params.entryCount;
      const entry = entries.get(key);
      const actions = [
        () => Object.assign(briefcase, { phase: this.phases[key % 3], step: params.steps[key % 2] }),
        () => Object.assign(briefcase, { latest: entry }),
        () => Object.isFrozen(briefcase.latest) || briefcase.latest.count++,
        () => marked.delete(entry) || marked.add(entry).add(briefcase.latest),
        () => Object.isSealed(entry) || Object.assign(entry, { self: entry, phase: briefcase.phase }),
        () => Object.assign(briefcase, { view: samples.subarray(key, key + 8) }),
        () => briefcase.view[key % 8]++,
        () => (key % 4 ? Object.seal(entry) : Object.freeze(entry)),
        () => entries.delete(key) && entries.set(key, { count: entry.count }),
        () => queue.push(briefcase.latest) > 5 && queue.shift(),
      ];
      actions[number % actions.length]();
      const observations = [this.phases.indexOf(briefcase.phase), params.steps.indexOf(briefcase.step), marked.size];
      observations.push(queue.indexOf(briefcase.latest), entry.count, entry.self === entry, Object.isSealed(entry));
      observations.push(this.phases.indexOf(entry.phase), samples[briefcase.view.byteOffset / 4 + (key % 8)]);
      if (number % 97 === 0) observations.push([...entries.values()].indexOf(briefcase.latest));
      for (const value of observations) briefcase.digest = (briefcase.digest * 48271 + Number(value) + 1) % 2147483647;
    }
  },
};

/**
 * Applies the same operations in one run, and in many runs with commits and moves between them.
 * @param {Round} round
 */
function probeCommitTiming(round) {
  const params = { entryCount: pickRandom([4, 40, 2000]), steps: [{}, {}] };
  const bodies = listIndices(40).map(() => listIndices(10).map(() => Math.floor(Math.random() * 1e9)));
  const java = { name: 'java', className: 'Identities', source: readTextFile(`${settings.directory}/Identities.java`) };
  const groups = [defineGroup('script', identityDefinition), java];
  const [undisturbed, disturbed] = ['one', 'many'].map((suffix) => round.createMailbox(suffix, { groups, params }));
  const readDigest = (mailbox, group) => round.retry('read', () => getBriefcase(mailbox, group, CALL_OPTIONS)).digest;
  round.sendBodies(undisturbed, [bodies.flat()]);
  for (const body of bodies) {
    round.sendBodies(disturbed, [body]);
    if (Math.random() < 0.6) round.waitUntilHandled(disturbed);
    if (Math.random() < 0.2) round.moveAtRandom(disturbed);
  }
  round.waitUntilHandled([undisturbed, disturbed]);
  const readDigests = (group) => ({ undisturbed: readDigest(undisturbed, group), disturbed: readDigest(disturbed, group) });
  // The script's own engine evaluates the definition without any runtime.
  const briefcase = identityDefinition.createBriefcase(params);
  identityDefinition.onMessage({ body: bodies.flat() }, { briefcase, params });
  return { script: { ...readDigests('script'), local: briefcase.digest }, java: readDigests('java') };
}

const forwarder = defineGroup('forwarder', {
  onMessage({ body }, ctx) {
    for (const endMs = Date.now() + 20; Date.now() < endMs; );
    ctx.send(ctx.params.destination, body);
    if (ctx.params.isTemporary) ctx.deleteMailbox();
  },
});

/**
 * Makes the calls that could hide a loss: waits, repeated creations, replays and deletes without `force`.
 * @param {Round} round
 */
function probeCleanup(round) {
  const getCode = (step, call) => round.getRefusal(step, call)?.code ?? null;
  const collector = round.createMailbox('collector', { groups: recorder });
  const relay = round.createMailbox('relay', { groups: forwarder, params: { destination: collector } });
  const driver = round.createMailbox('driver', { groups: executor });
  const jobOptions = { groups: forwarder, params: { destination: relay, isTemporary: true } };
  const jobs = listIndices(5).map((index) => [
    ['createMailbox', `${round.prefix}job/${index}`, jobOptions],
    ['send', `${round.prefix}job/${index}`, index],
  ]);
  round.sendBodies(driver, jobs);
  round.retry('wait', () => waitUntilHandled(driver, { ...CALL_OPTIONS, transitive: true }));
  const result = { jobs: round.retry('read', () => getBriefcase(collector, recorder, CALL_OPTIONS)).events.sort() };

  round.sendBodies(driver, [[['send', `${round.prefix}late`, 'replayed']]]);
  result.waitWithDeadLetter = getCode('wait', () => waitUntilHandled(driver, CALL_OPTIONS));
  result.deleteWithDeadLetter = getCode('delete', () => deleteMailbox(driver, CALL_OPTIONS));
  const late = round.createMailbox('late');
  round.moveAtRandom(driver);
  round.retry('replay', () => replayDeadLetters(driver, CALL_OPTIONS));
  round.waitUntilHandled(driver);
  result.deleteWithUnreadMessage = getCode('delete', () => deleteMailbox(late, CALL_OPTIONS));
  round.retry('subscribe', () => openSubscription(late, 'reader', CALL_OPTIONS).close());
  round.retry('attach', () => attachGroup(late, recorder, ATTACH_OPTIONS));
  result.replayed = round.readEvents(late);

  const summary = round.createMailbox('pipeline/a', { groups: forwarder, params: { destination: collector } });
  for (const suffix of ['pipeline/b', 'pipeline/c']) {
    round.sendBodies(round.createMailbox(suffix, { groups: recorder, params: { collector: summary } }), [1, 2]);
  }
  result.createWithOtherParams = getCode('create', () => createMailbox(summary, { ...CALL_OPTIONS, ...jobOptions }));
  round.retry('delete', () => deleteMailbox(`${round.prefix}pipeline/*`, { ...CALL_OPTIONS, allowEmpty: true }));
  return { ...result, summaries: round.readEvents(collector).slice(jobs.length) };
}

const FAULTY_STATEMENTS = [
  'for (;;);',
  'Array.from({ length: 2e9 })',
  'for (const arrays = []; ; ) arrays.push(new Uint8Array(1e7).fill(1))',
  "for (;;) BigInt('7'.repeat(4e6))",
  "/(a+)+b/.test('a'.repeat(99))",
  "'7'.repeat(2e8).split('')",
  'const recurse = () => recurse() + 1; recurse()',
];

/**
 * Lets one message stop a group beside a healthy one, and repairs it.
 * @param {Round} round
 */
function probeFaultyHandlers(round) {
  const statement = FAULTY_STATEMENTS[round.index % FAULTY_STATEMENTS.length];
  const defineFaulty = (fault) =>
    defineGroup(
      'faulty',
      `{ createBriefcase: () => ({ events: [] }),
         onMessage({ body }, { briefcase }) { briefcase.events.push(body); if (body === 'bad') { ${fault} } } }`,
    );
  const mailbox = round.createMailbox('main', { groups: [defineFaulty(statement), recorder] });
  round.sendBodies(mailbox, ['first', 'bad', 'last']);
  const suspended = round.waitUntilHandled(mailbox).map(({ group }) => group);
  const [faultyEvents, healthyEvents] = [round.readEvents(mailbox, 'faulty'), round.readEvents(mailbox)];
  round.retry('replace', () => replaceGroup(mailbox, defineFaulty(''), { ...ATTACH_OPTIONS, immediate: true }));
  return { statement, suspended, faultyEvents, healthyEvents, repairedEvents: round.readEvents(mailbox, 'faulty') };
}

repeatProbe({ probeCommitTiming, probeCleanup, probeFaultyHandlers });
