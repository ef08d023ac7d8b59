// Usage: postrider run probes.js PROBE SETTINGS_JSON. Repeats one scenario on new mailboxes and prints its history.
import { ATTACH_OPTIONS, CALL_OPTIONS, pickRandom, recordCall, settings } from './calls.js';
import { burstReader, defineRecorder, executor, payloadReader } from './groups.js';
import { listIndices, recorder, repeatProbe } from './round.js';
import { serializeValue } from './values.js';

/** Makes one request for each controller hook, and an effect for two of them. Returns what happened. */
function requestGuardedOperations(round, guarded, driver, phase) {
  const before = round.describeMailbox(guarded);
  const refusals = {
    move: round.getRefusal('move', () => {
      // A move to the site of the mailbox, or to the one from which it has failed over, changes nothing.
      while (moveMailbox(guarded, { site: pickRandom(round.nodes).site }, CALL_OPTIONS).epoch === before.epoch);
    }),
    create: round.getRefusal('create', () => createMailbox(`${guarded}/${phase}`, CALL_OPTIONS)),
    attach: round.getRefusal('attach', () => attachGroup(guarded, defineRecorder(phase), ATTACH_OPTIONS)),
    send: round.getRefusal('send', () => {
      const sender = openSender(phase, CALL_OPTIONS);
      if (sender.getLastSequence(guarded) === 0) sender.send(guarded, phase);
      sender.close();
    }),
  };
  round.sendBodies(driver, [
    [
      ['createMailbox', `${guarded}/${phase}-effect`],
      ['attachGroup', guarded, defineRecorder(`${phase}-effect`)],
      ['send', driver, []],
    ],
  ]);
  round.waitUntilHandled(driver);
  const after = round.describeMailbox(guarded);
  const isApplied = {
    move: after.epoch > before.epoch,
    create: round.describeMailbox(`${guarded}/${phase}`) !== null,
    attach: after.groups.some(({ name }) => name === phase),
    send: round.readEvents(guarded).includes(phase),
    createEffect: round.describeMailbox(`${guarded}/${phase}-effect`) !== null,
    attachEffect: after.groups.some(({ name }) => name === `${phase}-effect`),
  };
  return { refusals, isApplied };
}

function probeControllers(round) {
  const driver = round.createMailbox('driver', { groups: executor });
  const guarded = round.createMailbox('guarded', { groups: recorder });
  const siteScopes = [...new Set(round.nodes.map(({ site }) => site))].map((site) => ({ site }));
  const scopes = [[{ mailbox: guarded }], siteScopes, [{}]][round.index % 3];
  const candidates = ['allowAttach', 'allowSender', pickRandom(['allowMove', 'allowArrival'])];
  if (!scopes[0].mailbox) candidates.push('allowCreate');
  const hooks = candidates.filter(() => Math.random() < 0.7);
  const members = hooks.map((hook) => `${hook}: ({ mailbox }) => !mailbox.startsWith('${guarded}') || 'no ${hook}'`);
  const setControllers = (definition) => {
    for (const scope of scopes) round.retry('setController', () => setController(scope, definition, CALL_OPTIONS));
  };
  setControllers(`{ ${members.join(', ')} }`);
  const installed = requestGuardedOperations(round, guarded, driver, 'installed');
  setControllers(null);
  const removed = requestGuardedOperations(round, guarded, driver, 'removed');
  // Without the controller, a delayed transmission of a vetoed request would succeed.
  const isAppliedLater = {
    create: round.describeMailbox(`${guarded}/installed`) !== null,
    attach: round.describeMailbox(guarded).groups.some(({ name }) => name === 'installed'),
  };
  return { scopes, hooks, installed, removed, isAppliedLater, deadLetters: round.listDeadLetters() };
}

/** Sends messages of up to 3/4 of maxMessageBytes until BACKLOG_FULL. Returns each length with its error. */
function fillBacklog(mailbox, block) {
  const { maxMessageBytes, maxBacklogBytes } = settings.limits;
  const sends = [];
  for (let savedBytes = 0; sends.at(-1)?.error?.code !== 'BACKLOG_FULL' && savedBytes < 2 * maxBacklogBytes; ) {
    const [index, length] = [sends.length, Math.floor(Math.random() ** 2 * maxMessageBytes * 0.75)];
    const body = { index, text: ''.padEnd(length, block) };
    const { error } = recordCall('sendPayload', { mailbox }, () => sendMessage(mailbox, body, CALL_OPTIONS));
    sends.push({ index, length, error });
    if (error) sleep(500);
    else savedBytes += length;
  }
  return sends;
}

/** Fills a backlog, and then an outbox by forwarding each message four times to a mailbox without a group. */
function probeLimits(round) {
  const { maxMessageBytes, maxNestingDepth, maxNameBytes, maxBriefcaseBytes } = settings.limits;
  // The block is longer than the window of the log's compression.
  const block = listIndices(8000).map(() => Math.random().toString(36).slice(2)).join('');
  const [source, destination] = [round.createMailbox('source'), round.createMailbox('destination')];
  const nested = listIndices(maxNestingDepth + 1).reduce((value) => [value], 0);
  const refusals = {
    maxMessageBytes: round.getRefusal('send', () => sendMessage(source, '.'.repeat(maxMessageBytes), CALL_OPTIONS)),
    maxNestingDepth: round.getRefusal('send', () => sendMessage(source, nested, CALL_OPTIONS)),
    maxNameBytes: round.getRefusal('create', () => createMailbox(source.padEnd(maxNameBytes + 1, 'x'), CALL_OPTIONS)),
  };
  const sends = fillBacklog(source, block);
  round.moveAtRandom(source);
  const attachReader = (mailbox, params) => {
    const options = { ...ATTACH_OPTIONS, params: { block, ...params }, onError: 'deadLetter', timeoutMs: 20_000 };
    round.retry('attach', () => attachGroup(mailbox, payloadReader, options));
  };
  attachReader(source, { destinations: Array(4).fill(destination) });
  sleep(4000);
  round.moveAtRandom(source);
  round.moveAtRandom(destination);
  const readForwarded = () => round.retry('read', () => getBriefcase(source, payloadReader, CALL_OPTIONS)).events;
  const forwarded = readForwarded();
  const { backlogBytes } = round.describeMailbox(destination);
  round.sendBodies(source, [{ index: sends.length, text: '' }]);
  sleep(500);
  const isPaused = readForwarded().at(-1)?.[0] !== sends.length;
  attachReader(destination, { destinations: [] });
  round.sendBodies(source, [{ index: -1, text: '', paddingBytes: maxBriefcaseBytes }]);
  const isSuspended = round.waitUntilHandled(source).some(({ suspended }) => suspended);
  round.retry('resume', () => resumeGroup(source, payloadReader, { ...CALL_OPTIONS, skip: true }));
  const events = [source, destination].map((mailbox) => round.readEvents(mailbox, payloadReader));
  sleep(4000);
  return { refusals, sends, forwarded, backlogBytes, isPaused, isSuspended, events, deadLetters: round.listDeadLetters() };
}

/** One handler run creates, configures, moves and deletes a mailbox, and then creates and deletes it again. */
function probeEffects(round) {
  const collector = round.createMailbox('collector', { groups: recorder });
  const driver = round.createMailbox('driver', { groups: executor });
  const child = `${round.prefix}child`;
  const configureGroups = (name) => [{ group: defineRecorder(name), params: { collector } }];
  round.sendBodies(driver, [
    [
      ['createMailbox', child, { groups: configureGroups('first') }],
      ['send', child, 1],
      ['attachGroup', child, configureGroups('second')],
      ['send', child, 2],
      ['moveMailbox', child, { site: pickRandom(round.nodes).site }],
      ['send', child, 3],
      ['detachGroup', child, 'second'],
      ['send', child, 4],
      ['deleteMailbox', child],
      ['send', child, 'undeliverable'],
      ['createMailbox', child, { groups: configureGroups('third') }],
      ['send', child, 5],
      ['deleteMailbox', child],
      ['send', collector, 'end'],
    ],
  ]);
  round.moveAtRandom(driver);
  round.waitUntilHandled(driver);
  const events = round.readEvents(collector);
  return { events, child: round.describeMailbox(child), deadLetters: round.listDeadLetters() };
}

/** Suspends a group with a repeating timer, moves it, replaces it, suspends it again and detaches it by force. */
function probeSuspension(round) {
  const mailbox = round.createMailbox('main', { groups: recorder, params: { failsOn: 'first', periodMs: 50 } });
  const collections = [new Map([[1, new Set(['é😀'])]]), Uint8Array.of(0, 255), { key: [null, true] }];
  const value = [NaN, -Infinity, Math.random(), 2 ** 40, -(7n ** 30n), new Date(), ...collections];
  round.sendBodies(mailbox, [value, 'first']);
  const suspended = round.waitUntilHandled(mailbox).map(({ group }) => group);
  sleep(300);
  round.moveAtRandom(mailbox);
  sleep(300);
  round.sendBodies(mailbox, ['marker', 'second', 'unhandled']);
  const options = { ...ATTACH_OPTIONS, params: { failsOn: 'second' } };
  round.retry('replace', () => replaceGroup(mailbox, recorder, options));
  suspended.push(...round.waitUntilHandled(mailbox).map(({ group }) => group));
  const refusal = round.getRefusal('detach', () => detachGroup(mailbox, recorder, CALL_OPTIONS));
  const result = round.retry('detach', () => detachGroup(mailbox, recorder, { ...CALL_OPTIONS, force: true }));
  const events = result[mailbox].events.map((event) => (Array.isArray(event) ? serializeValue(event) : event));
  const { dueTimesMs } = result[mailbox];
  const { unhandledCount } = result;
  return { value: serializeValue(value), suspended, refusal, events, dueTimesMs, unhandledCount };
}

/** Sends from two sites, moves the mailbox once and then until `planAtMs`, and plans its next move. */
function probePlans(round, planAtMs = 0) {
  const mailbox = round.createMailbox('main', { groups: recorder });
  const majoritySite = pickRandom(round.nodes).site;
  const minoritySite = pickRandom(round.nodes.filter(({ site }) => site !== majoritySite)).site;
  round.sendBodies(mailbox, listIndices(30), { site: majoritySite });
  round.moveAtRandom(mailbox);
  round.sendBodies(mailbox, listIndices(20), { site: minoritySite });
  sleep(500);
  for (; Date.now() < planAtMs; sleep(1000)) round.moveAtRandom(mailbox);
  const observeState = () => {
    const { site, traffic } = round.describeMailbox(mailbox);
    const nodes = round.retry('listNodes', () => listNodes(CALL_OPTIONS));
    const sites = nodes.filter(({ state }) => state === 'up').map((node) => node.site);
    return { site, traffic, sites };
  };
  const before = observeState();
  const plan = round.retry('plan', () => planMoves(`${round.prefix}*`, CALL_OPTIONS));
  return { mailbox, majoritySite, minoritySite, plan, states: [before, observeState()] };
}

/** Calls `call` with a timeout of 1 ms to 30 s. Returns 'applied', 'notApplied' or 'unknown' by mailbox name. */
function getOutcomes(names, call) {
  const outcomes = Object.fromEntries(names.map((name) => [name, 'applied']));
  try {
    if (names.length > 0) call(Math.ceil(30_000 ** Math.random()));
  } catch (error) {
    if (!error.retryable) throw error;
    for (const name of names) {
      if (!error.succeeded?.includes(name)) outcomes[name] = (error.errors?.[name] ?? error).outcome;
    }
  }
  return outcomes;
}

/** Lets calls time out, and reads what they did. */
function probeOutcomes(round) {
  const candidates = listIndices(8).map((index) => round.prefix + index);
  const create = getOutcomes(candidates, (timeoutMs) => createMailboxes(candidates, { groups: recorder, timeoutMs }));
  const names = candidates.filter((name) => create[name] === 'applied');
  const [deleted, kept] = [names.slice(0, 3), names.slice(3)];
  const { machine } = pickRandom(round.nodes);
  const sends = kept.map((name) => getOutcomes([name], (timeoutMs) => sendMessage(name, 'message', { timeoutMs })));
  const outcomes = {
    create,
    send: Object.assign({}, ...sends),
    move: getOutcomes(kept, (timeoutMs) => moveMailbox(kept, { machine }, { timeoutMs })),
    attach: getOutcomes(kept, (callTimeoutMs) => attachGroup(kept, defineRecorder('second'), { callTimeoutMs })),
    delete: getOutcomes(deleted, (timeoutMs) => deleteMailbox(deleted, { timeoutMs })),
  };
  sleep(300);
  const readOutcomes = () => {
    const states = {};
    for (const { name, epoch, groups } of round.retry('list', () => listMailboxes(`${round.prefix}*`, CALL_OPTIONS))) {
      states[name] = { epoch, groupCount: groups.length, events: kept.includes(name) ? round.readEvents(name) : [] };
    }
    return { outcomes, states };
  };
  // A request that a fault delayed could apply long after its call has failed.
  round.finalStep = () => recordCall('rereadOutcomes', { prefix: round.prefix }, readOutcomes);
  return readOutcomes();
}

/** Sends 160 MiB that LZ4 cannot compress at up to 32 MiB/s, twice the rate from which a shard takes checkpoints. */
function probeBursts(round) {
  const [textLength, batchSize, batchCount, batchPeriodMs] = [16 << 10, 128, 80, 62.5];
  const words = listIndices(16_000).map(() => Math.random().toString(36).slice(2));
  const block = words.join('').slice(0, 8 * textLength);
  const texts = listIndices(8).map((index) => block.slice(index * textLength, (index + 1) * textLength));
  const params = { block, textLength, messageCount: batchSize * batchCount };
  const mailbox = round.createMailbox('main', { groups: [{ group: burstReader, params, timeoutMs: 60_000 }] });
  const readBriefcase = () => {
    const { count, wrongCount, nonces } = round.retry('read', () => getBriefcase(mailbox, burstReader, CALL_OPTIONS));
    return { count, wrongCount, nonces };
  };
  const [sender, startMs, reads] = [openSender(null, CALL_OPTIONS), Date.now(), []];
  let sentCount = 0;
  for (let batch = 1; batch <= batchCount; batch++) {
    for (; sentCount < batch * batchSize; sentCount++) {
      sender.send(mailbox, { index: sentCount, text: texts[sentCount % texts.length] });
    }
    if (batch % 25 === 0) reads.push(readBriefcase());
    sleep(Math.max(0, Math.floor(startMs + batch * batchPeriodMs - Date.now())));
  }
  round.retry('flush', () => sender.flush());
  sender.close();
  const bytesPerSecond = (1000 * sentCount * textLength) / (Date.now() - startMs);
  if (round.index % 2) round.moveAtRandom(mailbox);
  const readResult = () => {
    round.waitUntilHandled(mailbox);
    reads.push(readBriefcase());
    return { sentCount, bytesPerSecond, reads };
  };
  // Later faults restore the mailbox from the snapshots of its checkpoints.
  round.finalStep = () => recordCall('rereadBursts', { prefix: round.prefix }, readResult);
  sleep(2000);
  return readResult();
}

repeatProbe({
  probeBursts,
  probeControllers,
  probeLimits,
  probeEffects,
  probeSuspension,
  probePlans,
  probeLatePlans: (round) => probePlans(round, Math.min(Date.now() + 55_000, settings.endMs)),
  probeOutcomes,
});
