// What the probes share: the calls of one round, and the loop that repeats it.
import { CALL_OPTIONS, isRunning, pickRandom, recordCall, retryCall, settings } from './calls.js';
import { defineRecorder } from './groups.js';

export const recorder = defineRecorder('recorder');
export const listIndices = (count) => Array.from({ length: count }, (_, index) => index);

/** One execution of a probe. Its mailboxes share a prefix, and no other client uses them. */
export class Round {
  constructor(clientName, index) {
    this.index = index;
    this.prefix = `${settings.prefix}/${clientName}/${index}/`;
    this.nodes = this.retry('listNodes', () => listNodes(CALL_OPTIONS)).filter(({ state }) => state !== 'retired');
  }

  retry(step, call) {
    let result;
    retryCall('step', { prefix: this.prefix, step }, () => {
      result = call();
    });
    return result;
  }

  /** Returns the permanent error of `call`, or null if it succeeds. */
  getRefusal(step, call) {
    return this.retry(step, () => {
      const startMs = Date.now();
      try {
        call();
        return null;
      } catch (error) {
        if (error.retryable) throw error;
        return { code: error.code, message: error.message, outcome: error.outcome, startMs, endMs: Date.now() };
      }
    });
  }

  createMailbox(suffix, options) {
    this.retry('create', () => createMailbox(this.prefix + suffix, { ...CALL_OPTIONS, ...options }));
    return this.prefix + suffix;
  }

  sendBodies(mailbox, bodies, options) {
    const sender = openSender(null, { ...CALL_OPTIONS, ...options });
    for (const body of bodies) sender.send(mailbox, body);
    this.retry('flush', () => sender.flush());
    sender.close();
  }

  moveAtRandom(mailbox) {
    const { machine } = pickRandom(this.nodes);
    recordCall('move', { mailbox, machine }, () => moveMailbox(mailbox, { machine }, CALL_OPTIONS));
  }

  describeMailbox(mailbox) {
    return this.retry('describe', () => describeMailbox(mailbox, CALL_OPTIONS));
  }

  waitUntilHandled(selector) {
    return this.retry('wait', () => waitUntilHandled(selector, { ...CALL_OPTIONS, onSuspended: 'report', onUndelivered: 'report' }));
  }

  readEvents(mailbox, group = recorder) {
    this.waitUntilHandled(mailbox);
    return this.retry('read', () => getBriefcase(mailbox, group, CALL_OPTIONS)).events;
  }

  deleteMailboxes() {
    this.retry('delete', () => deleteMailbox(`${this.prefix}*`, { ...CALL_OPTIONS, force: true, allowEmpty: true }));
  }

  listDeadLetters() {
    const letters = this.retry('listDeadLetters', () => listDeadLetters(`${this.prefix}*`, CALL_OPTIONS));
    return letters.map(({ subject, error }) => ({ subject, message: error.message }));
  }
}

/** Repeats the probe that the first argument names until the load ends. */
export function repeatProbe(probes) {
  const probe = args[0];
  const unfinishedRounds = [];
  for (let index = 0; isRunning(); index++) {
    const round = new Round(settings.name, index);
    recordCall(probe, { prefix: round.prefix }, () => probes[probe](round));
    if (round.finalStep) unfinishedRounds.push(round);
    else round.deleteMailboxes();
    sleep(100);
  }
  for (const round of unfinishedRounds) {
    round.finalStep();
    round.deleteMailboxes();
  }
}
