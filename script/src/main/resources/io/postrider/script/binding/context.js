// The `ctx` argument. One object serves all runs.
import { controlWords, host, limits, Word } from './control.js';
import { Encoder } from './encoder.js';
import { describeValue, isObject } from './format.js';
import { builtInObjects } from './intrinsics.js';
import { displayValue, printSource } from './printer.js';
import { Item, output as sharedOutput } from './protocol.js';

/** @import { Slot } from './slot.js' */

/** The estimated size of an effect on a node, without its names and values. */
const EFFECT_OVERHEAD_BYTES = 64;
/** Room for the levels that enclose params in the arguments of a control effect. */
const ARGUMENT_DEPTH = 5;
const TIMER_MISSES_PER_COPY = 64;

// The constants of TimerOrigin.java. TaskTimers.java has the same rules for timers as this file.
const FROM_EVENT = 0;
const FROM_RUN = 1;
const FROM_RUN_UNLESS_PENDING = 2;

const { SEND, SET_TIMER, CANCEL_TIMER } = Item;
const { COMPLETED_COUNT } = Word;
const words = controlWords;
const { maxNameBytes, maxOutboxBytes } = limits;
const output = sharedOutput;
const bodyEncoder = new Encoder(limits.maxMessageBytes, limits.maxNestingDepth, output);
const argumentEncoder = new Encoder(maxOutboxBytes, limits.maxNestingDepth + ARGUMENT_DEPTH, output);
argumentEncoder.limitName = 'maxOutboxBytes';

/** The state of the current task. */
class TaskState {
  /** @type {Slot} */
  slot = /** @type {any} */ (null);
  runCount = 0;
  nowMs = 0.5;
  /** @type {string | null} */
  uncertainty = null;
  location = { node: '', machine: '', site: '' };
  /** @type {Map<Slot | null, TaskState['location']>} The locations of the replayed tasks in the batch. */
  replayedLocations = new Map();
  /** The end of the last complete effect. A call that throws leaves bytes beyond it. */
  effectsEnd = 0;
  effectBytes = 0;
  runStartEffectBytes = 0;
  /** The task ends after the run with which its effects reach this size. */
  maxEffectBytes = 0;
  needsCommit = false;
  isEncoding = false;
  /** @type {string | null} The name of the last effect, if that set a timer that does not repeat. */
  lastTimerName = null;
  lastTimerDelayMs = 0.5;
  /** @type {Set<string> | null} The timers that the task has set or cancelled. Null unless an expiration follows another run. */
  changedTimerNames = null;
  eventTimeMs = 0.5;
  /** No timer that the task has set is due earlier, on the scale of eventTimeMs. */
  firstDueMs = Infinity;
  /** The last run that has sent. */
  sendRunIndex = -1;
  /** The last run that has set timers with the default origin, and the positions of those origins in the output. */
  timerRunIndex = -1;
  /** @type {number[]} */
  originPositions = [];
  originCount = 0;

  /** @param {Slot} slot @param {number} runCount */
  beginTask(slot, runCount) {
    this.runCount = runCount;
    this.slot = slot;
    this.effectsEnd = output.position;
    this.effectBytes = 0;
    this.runStartEffectBytes = 0;
    this.needsCommit = false;
    this.isEncoding = false;
    this.lastTimerName = null;
    this.changedTimerNames = null;
    this.firstDueMs = Infinity;
    this.sendRunIndex = -1;
    this.timerRunIndex = -1;
    this.uncertainty = null;
  }
}

const task = new TaskState();
export const taskState = task;

/** @type {(name: string, value: unknown, expected: string) => TypeError} */
const createTypeError = (name, value, expected) =>
  new TypeError(`${name} is ${describeValue(value)}; expected ${expected}`);

/** @type {(name: string) => boolean} Returns true only for a name that needs no further check. */
function isSimpleName(name) {
  for (let index = 0; index < name.length; index++) {
    const code = name.charCodeAt(index);
    if (code > 127 || code === 42) return false;
  }
  return name.length > 0 && name.length <= maxNameBytes;
}

/** @type {(item: number, parameterName: string, text: unknown) => void} */
function beginEffect(item, parameterName, text) {
  if (typeof text !== 'string') throw createTypeError(parameterName, text, 'a string');
  if (task.isEncoding) throw new TypeError('a getter of a value that is being sent cannot have effects');
  output.position = task.effectsEnd;
  output.writeByte(item);
  output.writeString(text);
}

/** @type {(encoder: Encoder, subject: string, value: unknown) => void} */
function writeSizedValue(encoder, subject, value) {
  const start = output.reserve(4) + 4;
  task.isEncoding = true;
  try {
    encoder.appendValue(subject, value);
  } finally {
    task.isEncoding = false;
  }
  output.view.setInt32(start - 4, output.position - start, true);
}

/** Throws if the worker's validator refuses the effect that is being written. */
function checkEffect() {
  controlWords[Word.OUTPUT_VERSION] = output.version;
  const problem = host.checkEffect(task.effectsEnd, output.position);
  if (problem !== null)
    throw new (problem.startsWith('RangeError') ? RangeError : TypeError)(problem.slice(problem.indexOf(' ') + 1));
}

/** @param {boolean} isKnownValid */
function endEffect(isKnownValid) {
  if (!isKnownValid) checkEffect();
  const effectBytes = task.effectBytes + EFFECT_OVERHEAD_BYTES + output.position - task.effectsEnd;
  if (effectBytes - task.runStartEffectBytes > maxOutboxBytes) {
    throw new RangeError(
      `the effects of this run have ${effectBytes - task.runStartEffectBytes} bytes; maxOutboxBytes is ${maxOutboxBytes}`,
    );
  }
  task.effectBytes = effectBytes;
  task.effectsEnd = output.position;
  task.lastTimerName = null;
}

/** @param {any} options */
function areTimerOptionsValid(options) {
  if (!isObject(options) || Object.getPrototypeOf(options) !== Object.prototype) return false;
  const { repeat, from } = /** @type {any} */ (options);
  return (
    (repeat === undefined || typeof repeat === 'boolean') &&
    (from === undefined || from === 'event' || from === 'run') &&
    Object.keys(options).every((key) => key === 'repeat' || key === 'from')
  );
}

/** The start of the last effect that set a single expiration. The watchdogs of all groups with one code usually share it. */
let timerMissCount = 0;
const lastTimer = { name: '', delayMs: -0.5, fragment: output.copyFragment(output.position) };

/** @type {(name: string, delayMs: number, isRepeating: boolean) => boolean} Returns true if the effect needs no further check. */
function beginTimerEffect(name, delayMs, isRepeating) {
  if (name === lastTimer.name && delayMs === lastTimer.delayMs && !isRepeating && !task.isEncoding) {
    output.position = task.effectsEnd;
    output.writeFragment(lastTimer.fragment);
    return true;
  }
  beginEffect(SET_TIMER, 'name', name);
  output.writeVarInt(Math.ceil(delayMs));
  output.writeByte(isRepeating ? 1 : 0);
  if (!isSimpleName(name)) return false;
  if (!isRepeating && ++timerMissCount % TIMER_MISSES_PER_COPY === 0) {
    const fragment = output.copyFragment(task.effectsEnd);
    // A termination cannot separate these statements.
    lastTimer.name = name;
    lastTimer.delayMs = delayMs;
    lastTimer.fragment = fragment;
  }
  return delayMs > 0 || !isRepeating;
}

/** @type {(name: string, delayMs: number, isRepeating: boolean, from: string | undefined) => void} */
function addTimerEffect(name, delayMs, isRepeating, from) {
  const runIndex = words[COMPLETED_COUNT];
  const isDeadline = from === undefined && task.sendRunIndex === runIndex;
  const isKnownValid = beginTimerEffect(name, delayMs, isRepeating);
  output.writeByte(from === 'run' ? FROM_RUN : isDeadline ? FROM_RUN_UNLESS_PENDING : FROM_EVENT);
  const position = output.reserve(4);
  output.view.setInt32(position, task.runCount - 1 - runIndex, true);
  endEffect(isKnownValid);
  if (from === 'run') task.needsCommit = true;
  if (from !== undefined || isDeadline) return;
  if (task.timerRunIndex !== runIndex) task.originCount = 0;
  task.timerRunIndex = runIndex;
  task.originPositions[task.originCount++] = position - 1;
  task.lastTimerName = isRepeating ? null : name;
  task.lastTimerDelayMs = delayMs;
}

/** A timer of a run that sends may be the deadline of that request. */
function recordSend() {
  task.sendRunIndex = words[COMPLETED_COUNT];
  if (task.timerRunIndex !== task.sendRunIndex) return;
  while (task.originCount > 0) output.view.setUint8(task.originPositions[--task.originCount], FROM_RUN_UNLESS_PENDING);
}

/** The node converts the arguments, so that their rules exist once. @param {string} method @param {unknown[]} values */
function addControlEffect(method, values) {
  beginEffect(Item.CONTROL, 'method', method);
  writeSizedValue(argumentEncoder, 'arguments', values);
  endEffect(false);
  if (method !== 'setTimer' || /** @type {any} */ (values[2])?.from === 'run') task.needsCommit = true;
}

/** @type {Record<string, (...values: any[]) => void>} */
const methods = {
  send(mailbox, body) {
    beginEffect(SEND, 'mailbox', mailbox);
    writeSizedValue(bodyEncoder, 'body', body);
    output.writeVarInt(task.runCount - 1 - words[COMPLETED_COUNT]);
    endEffect(isSimpleName(mailbox));
    recordSend();
    task.needsCommit = true;
  },
  setTimer(name, delayMs, options) {
    const isSimple = options === undefined || areTimerOptionsValid(options);
    const laterRunCount = task.runCount - 1 - words[COMPLETED_COUNT];
    if (!isSimple || typeof delayMs !== 'number' || !(delayMs >= 0 && delayMs <= 0xffffffff)) {
      addControlEffect('setTimer', [name, delayMs, options, laterRunCount]);
    } else if (
      name === null ||
      options !== undefined ||
      name !== task.lastTimerName ||
      delayMs !== task.lastTimerDelayMs
    ) {
      addTimerEffect(name, delayMs, options?.repeat === true, options?.from);
    } else {
      // The reset of a watchdog only replaces the run of the last effect.
      output.view.setInt32(task.effectsEnd - 4, laterRunCount, true);
    }
    const dueMs = task.eventTimeMs + delayMs;
    if (dueMs < task.firstDueMs) task.firstDueMs = dueMs;
    task.changedTimerNames?.add(name);
  },
  cancelTimer(name) {
    beginEffect(CANCEL_TIMER, 'name', name);
    endEffect(isSimpleName(name));
    task.changedTimerNames?.add(name);
  },
  log(...values) {
    const text = values.map((value) => displayValue(value)).join(' ');
    beginEffect(Item.LOG, 'text', text);
    endEffect(text.length <= limits.maxMessageBytes);
    task.needsCommit = true;
  },
  moveMailbox(...values) {
    addControlEffect('moveMailbox', isObject(values[0]) ? [task.slot.mailbox, ...values] : values);
  },
  // An undefined name is an error, so that a missing property cannot delete this mailbox.
  deleteMailbox(...values) {
    addControlEffect('deleteMailbox', values.length === 0 ? [task.slot.mailbox] : values);
  },
  createMailbox(name, options) {
    const hasObject = isObject(options?.controller);
    addControlEffect('createMailbox', [
      name,
      hasObject ? { ...options, controller: printSource('controller', options.controller) } : options,
    ]);
  },
  attachGroup: (...values) => addControlEffect('attachGroup', values),
  detachGroup: (...values) => addControlEffect('detachGroup', values),
};

const accessors = {
  get briefcase() {
    return task.slot.briefcase;
  },
  set briefcase(value) {
    task.slot.replaceBriefcase(value);
  },
  get params() {
    return task.slot.definition.params;
  },
  get mailbox() {
    return task.slot.mailbox;
  },
  get nowMs() {
    return task.nowMs;
  },
  get uncertainty() {
    return task.uncertainty;
  },
  /** A new object each time, so a handler can keep and change it like any other value. */
  get location() {
    return { ...(task.replayedLocations.get(task.slot) ?? task.location) };
  },
};

// V8 stores a literal with accessors as a hash table, and could then not inline them.
export const context = Object.defineProperties({}, Object.getOwnPropertyDescriptors(accessors));

for (const [name, method] of Object.entries(methods)) Object.defineProperty(context, name, { value: method });
builtInObjects.add(context);
