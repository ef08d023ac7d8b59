// Calls the handlers of one task.
import { checkBriefcase } from './briefcase-check.js';
import { PRIVATE_FIELDS } from './briefcase-encoder.js';
import { RangeCache } from './byte-reader.js';
import { cloneValue } from './clone.js';
import { context as sharedContext, taskState } from './context.js';
import { beginStep, controlWords, Phase, Word } from './control.js';
import { Handler, Refusal } from './definitions.js';
import { InvalidValue } from './encoder.js';
import { describeValue, isObject } from './format.js';
import { builtInObjects, checkIntrinsics, isCloneable } from './intrinsics.js';
import { restoreWeakCollections } from './package-state.js';
import { REPEAT_RUNS } from './page-store.js';
import { decodeUtf8, resetDecoders } from './text-encoding.js';

/** @import { BodyReader } from './body-reader.js' */
/** @import { Decoder } from './decoder.js' */
/** @import { Code } from './definitions.js' */
/** @import { Slot } from './slot.js' */

// The layout of EventRecord.java.
const KIND = 4;
const EXTENSION_LENGTH = 5;
const SENDER_LENGTH = 6;
const ACCEPTED_AT_MS = 8;
const SEQUENCE = 16;
const RECORD_HEADER_BYTES = 24;
const EVENT_TIME_MS = 24;
const NOW_OFFSET_MS = 32;
const FLAGS = 36;
const FROM_RUN_FLAG = 1 << 16;
const SENT_AT_MS = 44;
const FULL_STAMP_BYTES = 28;

// V8 folds the constants of a module into optimized code, but not its imports.
const { TASK_INDEX, COMPLETED_COUNT, TICK_COUNT } = Word;
const { DECODE, HANDLER } = Phase;
const words = controlWords;
const task = taskState;
const context = sharedContext;

const senders = new RangeCache(10, 64, (reader, start, length) => decodeUtf8(reader.bytes, start, length));

/** @type {(view: DataView, position: number) => number} */
function readLong(view, position) {
  const low = view.getInt32(position, true);
  const high = view.getInt32(position + 4, true);
  return high === 0 && low >= 0 ? low : high * 2 ** 32 + (low >>> 0);
}

/** Counts a completed run, and returns whether the task may start another. @param {number} endTick */
function endRun(endTick) {
  checkIntrinsics();
  restoreWeakCollections();
  const { code } = task.slot.definition;
  if (code.mustRepeatRun) throw REPEAT_RUNS;
  if (resetDecoders(code.moduleObjects))
    throw new TypeError(
      "the run left a partial character in a module's TextDecoder; keep those bytes in the briefcase",
    );
  if ((code.mayCreateUnstorableValue && code.packageSnapshot === null) || task.slot.mayExceedSizeLimit())
    checkBriefcase();
  words[COMPLETED_COUNT]++;
  task.runStartEffectBytes = task.effectBytes;
  if (code.hasLastingChange) {
    task.needsCommit = true;
    return false;
  }
  return words[TICK_COUNT] < endTick && task.effectBytes < task.maxEffectBytes;
}

/** @type {(input: Decoder, start: number, end: number, bodyReader: BodyReader) => unknown} */
function decodeBody(input, start, end, bodyReader) {
  try {
    return input.decode(start, end, bodyReader);
  } catch (error) {
    throw new Refusal(`message body is malformed: ${/** @type {Error} */ (error).message}`);
  }
}

/**
 * A body that has no object among its values is decoded once for consecutive tasks with the same records. Each task copies it for the
 * next before its own handler can change it.
 */
const sharedBodies = {
  /** @type {any[]} For each message, the copy or null, and its `BodyCopier`. */
  bodies: [],
  taskIndex: -1,
};
/** @type {any[]} */
const NO_BODIES = [];

export function discardSharedBodies() {
  sharedBodies.bodies = NO_BODIES;
}

/**
 * `nextSlot` is that of the next task, if that has the same records. Returns the position of the next record, or -1 if the task must end.
 * @type {(slot: Slot, nextSlot: Slot | null, input: Decoder, position: number, runCount: number, firstOffset: number, endTick: number) => number}
 */
export function runMessages(slot, nextSlot, input, position, runCount, firstOffset, endTick) {
  const { object, handlers, bodyReader, readsSender } = slot.definition.code;
  const handler = /** @type {Function} */ (handlers[Handler.MESSAGE]);
  const { view } = input;
  const bodies = sharedBodies.taskIndex === words[TASK_INDEX] ? sharedBodies.bodies : NO_BODIES;
  const sharesBodies = nextSlot !== null && bodyReader.readsKeysOf(nextSlot.definition.code.bodyReader);
  const nextBodies = sharesBodies ? new Array(2 * runCount) : NO_BODIES;
  sharedBodies.bodies = nextBodies;
  sharedBodies.taskIndex = words[TASK_INDEX] + 1;
  for (let index = 0; index < runCount; index++) {
    const extensionLength = view.getUint8(position + EXTENSION_LENGTH);
    if (extensionLength === 0 && view.getUint8(position + KIND) === Handler.TIMER) {
      // The scheduler applies this postponement of timers.
      words[COMPLETED_COUNT]++;
      position += view.getInt32(position, true);
      continue;
    }
    const eventTimeMs = extensionLength === 0 ? 0 : readLong(view, position + EVENT_TIME_MS);
    if (eventTimeMs > task.firstDueMs) return -1;
    task.eventTimeMs = eventTimeMs;
    beginStep(DECODE);
    const senderPosition = position + RECORD_HEADER_BYTES + extensionLength;
    const senderLength = view.getUint16(position + SENDER_LENGTH, true);
    const end = position + view.getInt32(position, true);
    const acceptedAtMs = readLong(view, position + ACCEPTED_AT_MS);
    const sharedBody = 2 * index < bodies.length ? (bodies[2 * index] ?? null) : null;
    const body = sharedBody ?? decodeBody(input, senderPosition + senderLength, end, bodyReader);
    if (sharesBodies) {
      const copyBody = sharedBody === null ? bodyReader.layout.copy : bodies[2 * index + 1];
      nextBodies[2 * index] = copyBody(body);
      nextBodies[2 * index + 1] = copyBody;
    }
    /** @type {Record<string, unknown>} */
    const message = {
      body,
      sender: readsSender ? senders.get(input, senderPosition, senderLength) : '',
      sequence: readLong(view, position + SEQUENCE),
      offset: firstOffset + index,
      acceptedAtMs,
    };
    if (extensionLength === FULL_STAMP_BYTES && (view.getInt32(position + FLAGS, true) & FROM_RUN_FLAG) === 0) {
      message.sentAtMs = readLong(view, position + SENT_AT_MS);
    }
    task.nowMs = extensionLength === 0 ? acceptedAtMs : acceptedAtMs + view.getInt32(position + NOW_OFFSET_MS, true);
    beginStep(HANDLER);
    handler.call(object, message, context);
    if (!endRun(endTick)) return -1;
    position = end;
  }
  return position;
}

/**
 * @typedef {object} Expirations The fields of a task in WorkBatch.java.
 * @property {string | null} uncertainty
 * @property {number} recordPosition
 * @property {number} firstOffset
 * @property {number} firstDueMs
 * @property {{name: string, offsetMs: number, messageCount: number}[]} items
 */

/** Also runs the messages that follow each. @type {(slot: Slot, input: Decoder, expirations: Expirations, endTick: number) => void} */
export function runExpirations(slot, input, expirations, endTick) {
  const { object, handlers } = slot.definition.code;
  const { nowMs } = task;
  let { recordPosition, firstOffset } = expirations;
  task.changedTimerNames = expirations.items.length > 1 ? new Set() : null;
  for (const { name, offsetMs, messageCount } of expirations.items) {
    task.eventTimeMs = expirations.firstDueMs + offsetMs;
    if (task.eventTimeMs >= task.firstDueMs || task.changedTimerNames?.has(name)) return;
    task.nowMs = nowMs + offsetMs;
    task.uncertainty = expirations.uncertainty;
    beginStep(HANDLER);
    handlers[Handler.TIMER]?.call(object, name, context);
    task.uncertainty = null;
    if (!endRun(endTick)) return;
    if (messageCount === 0) continue;
    recordPosition = runMessages(slot, null, input, recordPosition, messageCount, firstOffset, endTick);
    if (recordPosition < 0) return;
    firstOffset += messageCount;
  }
}

/** Returns a writable copy. What no copy could hold stays a constant. @param {object} constant @param {Code} code */
function copyConstant(constant, code) {
  const weakCollections = [...(code.moduleObjects?.keys() ?? [])].filter((object) =>
    [WeakMap.prototype, WeakSet.prototype].includes(Object.getPrototypeOf(object)),
  );
  /** @param {object} object */
  function classify(object) {
    if (!isCloneable(object) || PRIVATE_FIELDS in object || builtInObjects.has(object)) return 'share';
    const prototype = Object.getPrototypeOf(object);
    if (prototype === null || builtInObjects.has(prototype) || object instanceof Error) return 'copy';
    const hasHiddenKey = Reflect.ownKeys(object).some((key) => {
      const { enumerable, get } = Object.getOwnPropertyDescriptor(object, key) ?? {};
      return typeof key === 'symbol' || get !== undefined || (!enumerable && key !== 'length');
    });
    if (hasHiddenKey || weakCollections.some((/** @type {any} */ collection) => collection.has(object)))
      throw new InvalidValue(`it is ${describeValue(object)}, whose hidden members a copy would lack`);
    return 'copy';
  }
  if (!isCloneable(constant) || PRIVATE_FIELDS in constant || builtInObjects.has(constant))
    throw new Refusal(`createBriefcase returned ${describeValue(constant)}, which has no writable copy`);
  return cloneValue(constant, { classify, keepsClasses: true });
}

/** Runs any handler except onMessage and onTimer. @param {Slot} slot @param {number} handlerIndex */
export function runEvent(slot, handlerIndex) {
  const { definition } = slot;
  const { object, handlers } = definition.code;
  beginStep(HANDLER);
  if (handlerIndex === Handler.ATTACH && object.createBriefcase !== undefined) {
    const briefcase = object.createBriefcase(definition.params);
    if (briefcase === undefined) {
      throw new Refusal('createBriefcase returned undefined; an arrow function needs parentheses to return an object');
    }
    // A briefcase that is itself a constant could never change.
    slot.replaceBriefcase(
      isObject(briefcase) && definition.findTableOfObject(briefcase)
        ? copyConstant(briefcase, definition.code)
        : briefcase,
    );
  }
  if (handlerIndex === Handler.REPLACE) {
    const migrated = handlers[handlerIndex]?.call(object, slot.briefcase, definition.params);
    if (migrated !== undefined) slot.replaceBriefcase(migrated);
  } else handlers[handlerIndex]?.call(object, context);
  endRun(0);
}
