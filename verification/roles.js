// Usage: postrider run roles.js ROLE SETTINGS_JSON. Runs one client of the workload and prints its history.
import {
  ATTACH_OPTIONS,
  CALL_OPTIONS,
  isRunning,
  pickRandom,
  printRecord,
  recordCall,
  retryCall,
  settings,
} from './calls.js';
import { defineRecorder, defineTracer, relay, tally, watchdog } from './groups.js';

const { prefix, sources, hot, relays, sinks } = settings;
const BUCKET_COUNT = 8000;

function defineJavaGroup(name, className, version) {
  const source = readTextFile(`${settings.directory}/${className}.java`);
  return { name, className, source: source.replace('VERSION = 1', `VERSION = ${version}`) };
}

function pickTracer(group, version) {
  return Math.random() < 0.4 ? defineJavaGroup(group, 'Tracer', version) : defineTracer(group, version);
}

function configureTracer(group, params, options) {
  return { group: pickTracer(group, 1), params: { group, relay: pickRandom(relays), ...params }, ...options };
}

/** Creates state that no client touches until the end. Odd mailboxes have no group and retain their messages. */
function createIdleMailboxes() {
  const names = Array.from({ length: settings.idleCount }, (_, index) => `${prefix}/idle/${index}`);
  const params = { failsOn: 'failing', delayMs: Math.max(1, Math.floor((settings.endMs - Date.now()) / 2)) };
  createMailboxes(names, { controller: { allowAttach: ({ group }) => group === 'recorder' || 'no other group' } });
  const evenNames = names.filter((_, index) => index % 2 === 0);
  attachGroup(evenNames, defineRecorder('recorder'), { params, onError: 'deadLetter' });
  const sender = openSender();
  for (const name of names) for (const body of [name, 'failing', 'last']) sender.send(name, body);
  sender.close();
}

function readIdleMailboxes() {
  const selector = `${prefix}/idle/*`;
  const retaining = listMailboxes(selector, CALL_OPTIONS).filter(({ groups }) => groups.length === 0);
  attachGroup(retaining, defineRecorder('recorder'), { ...ATTACH_OPTIONS, allowEmpty: true });
  waitUntilHandled(selector, CALL_OPTIONS);
  let vetoCount = 0;
  try {
    attachGroup(selector, defineRecorder('other'), ATTACH_OPTIONS);
  } catch ({ errors }) {
    vetoCount = Object.values(errors).filter(({ code }) => code === 'VETOED').length;
  }
  const briefcases = getBriefcases(selector, 'recorder', CALL_OPTIONS);
  return { briefcases, vetoCount, deadLetterCount: deleteDeadLetters(selector, { ...CALL_OPTIONS, force: true }) };
}

const getAlarmMailbox = ({ mailbox, path }) => (path === 'relayed' ? `${mailbox}/alarm` : mailbox);

function createWatchdogs(sites) {
  for (const device of settings.watchdogs) {
    const [sink, params] = [getAlarmMailbox(device), { sites: device.path === 'moving' ? sites : null }];
    createMailbox(sink, { groups: watchdog, params });
    if (device.path === 'relayed') createMailbox(device.mailbox, { groups: relay, params: { sink } });
  }
}

function sendHeartbeats() {
  const devices = settings.watchdogs.filter(({ language }) => language === 'script');
  const sender = openSender(null, CALL_OPTIONS);
  const counts = Object.fromEntries(devices.map(({ mailbox }) => [mailbox, 0]));
  // A device without a heartbeat has no timer, so each sends one even if this client starts late.
  const isActive = ({ mailbox, endMs }) => counts[mailbox] === 0 || Date.now() < endMs;
  for (; isRunning() || devices.some(isActive); sleep(100)) {
    for (const { mailbox } of devices.filter(isActive)) {
      sender.send(mailbox, { sentAtMs: Date.now() });
      counts[mailbox]++;
    }
  }
  retryCall('heartbeats', { counts }, () => sender.flush());
}

/** Waits up to a minute for the alarm that follows each device's last heartbeat. */
function readWatchdogs() {
  const deadlineMs = Date.now() + 60_000;
  return settings.watchdogs.map((device) => {
    waitUntilHandled(device.mailbox, { ...CALL_OPTIONS, transitive: true, onUndelivered: 'report' });
    for (; ; sleep(200)) {
      const briefcase = getBriefcase(getAlarmMailbox(device), watchdog, CALL_OPTIONS);
      if (briefcase.alarms.at(-1)?.nextSentAtMs === null || Date.now() > deadlineMs) return { ...device, ...briefcase };
    }
  });
}

/** Returns, by machine, a lower bound of its clock minus this client's. The error is one acknowledgement's latency. */
function measureClockOffsets() {
  const clock = defineGroup('clock', {
    onMessage({ acceptedAtMs }, { briefcase, location }) {
      Object.assign(briefcase, { acceptedAtMs, machine: location.machine });
    },
  });
  const offsetsMs = {};
  for (const { id } of listNodes().filter(({ state }) => state === 'up')) {
    const mailbox = `${prefix}/clock/${id}`;
    createMailbox(mailbox, { node: id, groups: clock });
    for (let index = 0; index < 10; index++) {
      sendMessage(mailbox, index);
      const acknowledgedAtMs = Date.now();
      waitUntilHandled(mailbox);
      const { acceptedAtMs, machine } = getBriefcase(mailbox, clock);
      offsetsMs[machine] = Math.max(offsetsMs[machine] ?? -Infinity, acceptedAtMs - acknowledgedAtMs);
    }
  }
  return offsetsMs;
}

function createApplication() {
  recordCall('clockOffsets', {}, measureClockOffsets);
  const sites = [...new Set(listNodes().map((node) => node.site))];
  createMailboxes(sinks);
  relays.forEach((name, index) => {
    createMailbox(name, { groups: [{ group: relay, params: { sink: sinks[index % sinks.length] } }] });
  });
  createMailbox(hot);
  attachGroup(hot, tally, { params: { bucketCount: BUCKET_COUNT, noncePeriod: 2000 }, timeoutMs: 10_000 });
  sources.forEach((mailbox, index) => {
    const groups = [
      configureTracer('main', { sites, endMs: settings.endMs }),
      { group: index % 3 ? tally : defineJavaGroup('tally', 'Tally'), params: { bucketCount: 0, noncePeriod: 8 } },
    ];
    if (index % 4 === 0) groups.push(configureTracer('rejecting', { failurePeriod: 97 }, { onError: 'deadLetter' }));
    if (index % 4 === 1) groups.push(configureTracer('suspending', { failurePeriod: 97 }));
    createMailbox(mailbox);
    retryCall('describe', { mailbox }, () => describeMailbox(mailbox).epoch);
    attachGroup(mailbox, groups);
  });
  for (const mailbox of [...sinks, sources[0]]) openSubscription(mailbox, 'history', { reader: 'device' }).close();
  createMailbox(`${prefix}/http`, { groups: defineRecorder('recorder') });
  createIdleMailboxes();
  createWatchdogs(sites);
}

function sendMessages() {
  const { name, instance, mailboxes, batchSize } = settings;
  const identity = { sender: name, instance, readyAtMs: Date.now() };
  const sender = openSender(name, CALL_OPTIONS);
  const sequences = {};
  for (const mailbox of mailboxes) {
    sequences[mailbox] = retryCall('open', { ...identity, mailbox }, () => sender.getLastSequence(mailbox));
  }
  while (isRunning()) {
    // A random subset lets the sender continue while other mailboxes are unavailable.
    const targets = mailboxes.filter(() => mailboxes.length === 1 || Math.random() < 0.25);
    const lastSequences = Object.fromEntries(targets.map((mailbox) => [mailbox, sequences[mailbox] + batchSize]));
    printRecord({ operation: 'send', ...identity, lastSequences });
    for (const mailbox of targets) {
      while (sequences[mailbox] < lastSequences[mailbox]) {
        sender.send(mailbox, { instance, index: ++sequences[mailbox] });
      }
    }
    if (Math.random() < 0.3) retryCall('flush', { ...identity, lastSequences: sequences }, () => sender.flush());
    sleep(50);
  }
  retryCall('flush', { ...identity, lastSequences: sequences }, () => sender.flush());
}

function pollSubscription() {
  const { mailbox, instance } = settings;
  const subscription = openSubscription(mailbox, 'history', CALL_OPTIONS);
  for (;;) {
    const messages = retryCall('poll', { mailbox, instance }, () => subscription.poll({ timeoutMs: 1000 }));
    if (messages.length === 0 || Math.random() < 0.7) continue;
    const { offset } = messages.at(-1);
    retryCall('acknowledge', { mailbox, instance, offset }, () => subscription.acknowledge(offset));
  }
}

function moveRandomMailboxes() {
  const mailboxes = [...sources, ...relays, ...sinks, hot, `${prefix}/temporary`, `${prefix}/http`];
  let nodes = [];
  for (let index = 0; isRunning(); index++) {
    if (index % 20 === 0) nodes = retryCall('listNodes', {}, () => listNodes(CALL_OPTIONS));
    const mailbox = Math.random() < 0.3 ? sources[0] : pickRandom(mailboxes);
    const { machine } = pickRandom(nodes);
    recordCall('move', { mailbox, machine }, () => moveMailbox(mailbox, { machine }));
    sleep(50);
  }
}

function summarizeTally({ count, senders, nonces, ...buckets }, isFinal) {
  const summary = { count, senders, nonceCount: nonces.length, nonces: isFinal ? nonces : nonces.slice(-4) };
  if (!isFinal) return summary;
  const bucketCounts = Object.entries(buckets).map(([key, bucket], index) =>
    key === `bucket-${index}` && bucket.padding === String(index).padEnd(2048, '.') ? bucket.count : -1,
  );
  return { ...summary, bucketCounts };
}

function readBriefcase(mailbox, group, { waits, isFinal }) {
  retryCall('read', { mailbox, group, waits, isFinal }, () => {
    if (waits) waitUntilHandled(mailbox, { ...CALL_OPTIONS, onSuspended: 'report', onUndelivered: 'report' });
    const briefcase = getBriefcase(mailbox, group, CALL_OPTIONS);
    return group === 'tally' ? summarizeTally(briefcase, isFinal) : briefcase;
  });
}

function readRandomBriefcases() {
  while (isRunning()) {
    const mailbox = Math.random() < 0.005 ? hot : pickRandom(sources.slice(0, pickRandom([2, sources.length])));
    const group = mailbox === hot ? 'tally' : pickRandom(['main', 'tally']);
    readBriefcase(mailbox, group, { waits: Math.random() < 0.3, isFinal: false });
    sleep(10);
  }
}

function cycleGroups() {
  for (let index = 0; isRunning(); index++) {
    const [mailbox, group] = [pickRandom(sources), `live-${settings.name}-${index}`];
    const configuration = configureTracer(group);
    retryCall('attach', { mailbox, group }, () => attachGroup(mailbox, [configuration], ATTACH_OPTIONS));
    sleep(Math.random() * 500);
    retryCall('replace', { mailbox, group }, () => replaceGroup(mailbox, defineTracer(group, 2), ATTACH_OPTIONS));
    sleep(Math.random() * 500);
    retryCall('detach', { mailbox, group }, () => detachGroup(mailbox, group, CALL_OPTIONS)[mailbox]);
  }
}

function recreateMailbox() {
  const mailbox = `${prefix}/temporary`;
  for (let instance = 0; isRunning(); instance++) {
    const fields = { mailbox, group: `incarnation-${instance}` };
    const groups = [configureTracer(fields.group)];
    const recordExistence = (expected) =>
      retryCall('exists', { mailbox, expected }, () => describeMailbox(mailbox, CALL_OPTIONS) !== null);
    retryCall('create', fields, () => void createMailbox(mailbox, { ...CALL_OPTIONS, groups }));
    recordExistence(true);
    for (let index = 0; index < 5; index++) {
      const body = { instance, index };
      recordCall('sendMessage', { ...fields, body }, () => sendMessage(mailbox, body, CALL_OPTIONS));
      sleep(Math.random() * 40);
    }
    retryCall('delete', fields, () => deleteMailbox(mailbox, { ...CALL_OPTIONS, allowEmpty: true }));
    recordExistence(false);
  }
}

/** Skips the failing message of each suspended group. Returns the number of resumed groups. */
function resumeSuspendedGroups() {
  const options = { ...CALL_OPTIONS, onSuspended: 'report', onUndelivered: 'report' };
  const groups = retryCall('listSuspended', {}, () => waitUntilHandled([...sources, ...relays, hot], options));
  const suspended = groups.filter((group) => group.suspended);
  for (const { mailbox, group } of suspended) {
    const skip = group === 'suspending';
    recordCall('resume', { mailbox, group }, () => resumeGroup(mailbox, group, { ...CALL_OPTIONS, skip }));
  }
  return suspended.length;
}

function superviseGroups() {
  while (isRunning()) if (resumeSuspendedGroups() === 0) sleep(500);
}

function recordFinalState() {
  while (resumeSuspendedGroups() > 0);
  for (const mailbox of [...sources, hot]) readBriefcase(mailbox, 'tally', { waits: true, isFinal: true });
  for (const mailbox of sources) {
    readBriefcase(mailbox, 'main', { waits: true, isFinal: true });
    retryCall('describe', { mailbox }, () => describeMailbox(mailbox).epoch);
  }
  // The checker expects an expiration of each timer after each final read.
  const briefcases = getBriefcases(sources, 'main');
  const deadlineMs = Date.now() + 30_000;
  for (const mailbox of sources) {
    const expectedRunCount = briefcases[mailbox].runCount + 12;
    while (getBriefcase(mailbox, 'main').runCount < expectedRunCount && Date.now() < deadlineMs) sleep(100);
    for (const { name: group } of describeMailbox(mailbox).groups.filter(({ name }) => name !== 'tally')) {
      retryCall('detach', { mailbox, group }, () => detachGroup(mailbox, group, CALL_OPTIONS)[mailbox]);
    }
    retryCall('describe', { mailbox }, () => describeMailbox(mailbox).epoch);
  }
  waitUntilHandled([...sources, ...relays], { ...CALL_OPTIONS, transitive: true, onUndelivered: 'report' });
  retryCall('readIdle', {}, readIdleMailboxes);
  retryCall('readWatchdogs', {}, readWatchdogs);
  recordCall('clockOffsets', {}, measureClockOffsets);
  retryCall('readHttp', {}, () => detachGroup(`${prefix}/http`, 'recorder', CALL_OPTIONS)[`${prefix}/http`].events);
  retryCall('listDeadLetters', {}, () => listDeadLetters(`${prefix}/*`));
  deleteDeadLetters(`${prefix}/*`);
  for (const mailbox of sinks) sendMessage(mailbox, { kind: 'end' });
}

const roles = {
  createApplication,
  sendMessages,
  sendHeartbeats,
  pollSubscription,
  moveRandomMailboxes,
  readRandomBriefcases,
  cycleGroups,
  recreateMailbox,
  superviseGroups,
  recordFinalState,
};
roles[args[0]]();
