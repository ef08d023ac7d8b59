// The entry points that Isolate.java calls. WorkerProtocol.java documents the request and the results.
import { restoreClock } from './clock.js';
import { taskState } from './context.js';
import { beginStep, controlWords, host, limits, Phase, Word } from './control.js';
import { BodyDecoder } from './byte-pool.js';
import { Code, Definition, Handler, Refusal } from './definitions.js';
import { mayHaveNewGetter } from './field-prefetch.js';
import { restoreIntrinsics, restrictGlobals } from './intrinsics.js';
import { localeMode } from './locales.js';
import { endInterception, restoreWeakCollections } from './package-state.js';
import { REPEAT_RUNS } from './page-store.js';
import { displayValue } from './printer.js';
import { Command, Item, output as sharedOutput } from './protocol.js';
import { convertBriefcase } from './replacement.js';
import { discardSharedBodies, runEvent, runExpirations, runMessages } from './runs.js';
import { resetEncoders, Slot } from './slot.js';
import { resetDecoders } from './text-encoding.js';
import { collectTypeFeedback } from './type-feedback.js';

/** @import { Expirations } from './runs.js' */

const HEADER_BYTES = 24;
const TASK_BYTES = 24;
const EFFECT_UNIT_BYTES = 32;
const PREFETCH_TASK_COUNT = 128;
const MAX_FAILURE_LENGTH = 4096;
/** See WorkerProtocol.java. */
const LOADING_COUNT = -1;
/** A batch starts no task after this many time slices of a task. */
const BATCH_SLICE_COUNT = 2;

const { TASK_INDEX, COMPLETED_COUNT, TIMEOUT_MS, CODE_ID, CODE_RUN_COUNT, TICK_COUNT, SLOW_CODE_ID, STATEMENT } = Word;
const { SAMPLED_TICKS, BYTE_COUNT } = Word;
const { ATTACH, MESSAGE, TIMER } = Handler;
const { RUNTIME, COMMIT } = Phase;
const { largeResultBytes } = limits;
const words = controlWords;
const output = sharedOutput;
const task = taskState;

/** @type {(Slot | null)[]} */
const slots = [];
/** @type {Code[]} */
let codes = [];
/** @type {Definition[]} */
let definitions = [];

const batch = {
  input: new BodyDecoder(new Uint8Array(0)),
  taskCount: 0,
  firstTaskIndex: 0,
  taskTicks: 0,
  endTick: 0,
  reportedTick: 0,
  announcesTasks: false,
  recordsPosition: 0,
  /** The end of the results of the tasks before the current one. */
  resultsEnd: 0,
  /** Never read. Writing it keeps the compiler from removing the loads that prefetch briefcases. */
  prefetchChecksum: 0,
};

/** @param {BodyDecoder} input */
function readSlot(input) {
  const slot = new Slot(definitions[input.readVarInt()], input.readString());
  if (input.readByte() !== 0) slot.previousDefinition = definitions[input.readVarInt()];
  slot.loadBriefcase(input);
  return slot;
}

/** @param {BodyDecoder} input */
function applyCommand(input) {
  const command = input.readByte();
  if (command === Command.LOAD || command === Command.UNLOAD) {
    const index = input.readVarInt();
    while (slots.length <= index) slots.push(null);
    slots[index]?.closeBriefcase();
    slots[index] = command === Command.LOAD ? readSlot(input) : null;
  } else if (command === Command.DEFINITION) {
    definitions.push(
      new Definition(codes[input.readVarInt()], input.readBytes(), input.readVarInt(), input.readFloat()),
    );
  } else if (command === Command.CODE)
    codes.push(new Code(input.readString(), input.readByte() !== 0, input.readByte() !== 0));
  else if (command === Command.FORGET_DEFINITIONS) definitions = [];
  else if (command === Command.FORGET_CODE) codes = [];
  else {
    const location = { node: input.readString(), machine: input.readString(), site: input.readString() };
    if (command === Command.LOCATION) task.location = location;
    else
      for (let count = input.readVarInt(); count > 0; count--)
        task.replayedLocations.set(slots[input.readVarInt()], location);
  }
}

/** @param {number} item */
function writeResult(item) {
  output.writeHeader(item, words[TASK_INDEX]);
  output.writeVarInt(words[COMPLETED_COUNT]);
}

/** Returns the slot of the next task, if that reads the same records. @param {number} taskPosition */
function findSlotWithSameRecords(taskPosition) {
  const { view } = batch.input;
  const position = taskPosition + TASK_BYTES;
  return position < HEADER_BYTES + TASK_BYTES * batch.taskCount &&
    view.getUint8(position + 4) === MESSAGE &&
    view.getInt32(position + 12, true) === view.getInt32(taskPosition + 12, true)
    ? findSlot(view.getInt32(position, true))
    : null;
}

/** @param {Slot} slot @param {number} taskPosition */
function runTask(slot, taskPosition) {
  const { input } = batch;
  const { view } = input;
  const { definition } = slot;
  const handlerIndex = view.getUint8(taskPosition + 4);
  const runCount = view.getInt32(taskPosition + 8, true);
  words[STATEMENT] = 0;
  if (batch.announcesTasks) host.announceTask();
  localeMode.isFormat1 = definition.isFormat1;
  words[COMPLETED_COUNT] = LOADING_COUNT;
  definition.ensureEvaluated(slot.mailbox === '');
  slot.codeObject ??= definition.code.object;
  if (slot.codeObject !== definition.code.object) throw REPEAT_RUNS;
  if (slot.previousDefinition !== null) {
    beginStep(RUNTIME);
    convertBriefcase(slot, slot.previousDefinition, runCount === 0);
    slot.previousDefinition = null;
  }
  const { code } = definition;
  words[TIMEOUT_MS] = definition.timeoutMs;
  words[CODE_ID] = code.id;
  words[CODE_RUN_COUNT] = code.runCount;
  task.beginTask(slot, runCount);
  task.maxEffectBytes = view.getUint16(taskPosition + 6, true) * EFFECT_UNIT_BYTES;
  input.usesPool = code.allowsPooledBytes;
  if (runCount === 0 || (handlerIndex !== ATTACH && code.handlers[handlerIndex] === undefined)) {
    words[COMPLETED_COUNT] = runCount;
  } else {
    if (!slot.isOpen) {
      beginStep(COMMIT);
      slot.openBriefcase();
      slot.countValues();
    }
    words[COMPLETED_COUNT] = 0;
    const position = view.getInt32(taskPosition + 12, true);
    const offsetOrTime = view.getFloat64(taskPosition + 16, true);
    const endTick = words[TICK_COUNT] + batch.taskTicks;
    code.layout.hasMatched = false;
    if (handlerIndex === MESSAGE)
      runMessages(
        slot,
        findSlotWithSameRecords(taskPosition),
        input,
        batch.recordsPosition + position,
        runCount,
        offsetOrTime,
        endTick,
      );
    else {
      task.nowMs = offsetOrTime;
      if (handlerIndex === TIMER) runExpirations(slot, input, readExpirations(position, runCount), endTick);
      else runEvent(slot, handlerIndex);
    }
    if (slot.loadFields !== null && mayHaveNewGetter(slot.briefcase, code.layout)) slot.loadFields = null;
    code.runCount = (code.runCount + words[COMPLETED_COUNT]) & 0x3fffffff;
  }
  output.position = task.effectsEnd;
  if (task.needsCommit || view.getUint8(taskPosition + 5) !== 0 || words[COMPLETED_COUNT] < runCount) {
    beginStep(COMMIT);
    task.isEncoding = true;
    writeResult(Item.COMMITTED);
    const start = output.position;
    slot.commitBriefcase();
    if (handlerIndex === ATTACH) slot.compactBriefcase(start);
  } else if (task.effectBytes > 0) writeResult(Item.UNCOMMITTED);
  if (output.position - batch.resultsEnd > largeResultBytes) admitResult();
}

/** Waits until the node's heap has space for the result of the current task, or throws if the node refuses it. */
function admitResult() {
  beginStep(RUNTIME);
  const startTick = words[SAMPLED_TICKS];
  const refusal = host.admitResult(output.position - batch.resultsEnd);
  batch.reportedTick += words[SAMPLED_TICKS] - startTick;
  if (refusal !== '') throw new Refusal(refusal);
}

const getCurrentSlotIndex = () => batch.input.view.getInt32(HEADER_BYTES + TASK_BYTES * words[TASK_INDEX], true);

/** Empties the slot of the current task, and replaces its output by a result. @param {number} item @param {string} message @param {string} stack */
function abortTask(item, message, stack, wasStopped = false) {
  restoreIntrinsics();
  const isLoadFailure = words[COMPLETED_COUNT] === LOADING_COUNT;
  if (isLoadFailure) words[COMPLETED_COUNT] = 0;
  const slotIndex = getCurrentSlotIndex();
  const slot = slots[slotIndex];
  if (slot) {
    slot.closeBriefcase();
    slot.store = null;
    slot.definition.code.isEndingRun = false;
    slot.definition.code.mustRepeatRun = false;
    slot.definition.code.hasAbortedRun = true;
    slots[slotIndex] = null;
  }
  resetEncoders();
  restoreClock();
  endInterception();
  restoreWeakCollections();
  resetDecoders();
  output.position = batch.resultsEnd;
  writeResult(item);
  if (item !== Item.FAILED) return;
  output.writeString(message.slice(0, MAX_FAILURE_LENGTH));
  output.writeString(stack.slice(-MAX_FAILURE_LENGTH));
  output.writeByte(Number(wasStopped));
  output.writeByte(Number(isLoadFailure));
}

/** The thrown value can run user code, so it is described within the step that threw it. @param {unknown} thrown */
function failTask(thrown) {
  let message = 'the run threw a value that cannot be converted to a string';
  let stack = '';
  try {
    restoreIntrinsics();
    message = thrown instanceof Refusal ? thrown.message : displayValue(thrown);
    stack =
      thrown instanceof Refusal || thrown instanceof Error ? String(thrown.stack) : host.getTracedFrame() || 'throw';
  } catch {}
  abortTask(Item.FAILED, message, stack);
}

/** Most slots and briefcases are not in the processor's cache. In short loops, their misses overlap. @param {number} firstIndex */
function prefetchBriefcases(firstIndex) {
  const { view } = batch.input;
  const endPosition = HEADER_BYTES + TASK_BYTES * Math.min(batch.taskCount, firstIndex + PREFETCH_TASK_COUNT);
  const startPosition = HEADER_BYTES + TASK_BYTES * firstIndex;
  let checksum = 0;
  for (let depth = 0; depth < 2; depth++) {
    for (let position = startPosition; position < endPosition; position += TASK_BYTES) {
      const slot = findSlot(view.getInt32(position, true));
      if (slot !== null && (depth === 0 ? slot.definition === null : typeof slot.briefcase === 'string')) checksum++;
    }
  }
  for (let position = startPosition; position < endPosition; position += TASK_BYTES) {
    const slot = findSlot(view.getInt32(position, true));
    if (slot?.loadFields?.(slot.briefcase)) checksum++;
  }
  batch.prefetchChecksum = checksum;
}

/** @param {number} index */
function findSlot(index) {
  return index >= 0 && index < slots.length ? slots[index] : null;
}

/** Attributes the ticks since the previous task to the current one. */
function writeTicks() {
  const tick = words[SAMPLED_TICKS];
  if (tick <= batch.reportedTick) return;
  output.writeHeader(Item.TICKS, words[TASK_INDEX]);
  output.writeVarInt(tick - batch.reportedTick);
  batch.reportedTick = tick;
}

/** Runs the tasks from the current one, and returns the size of the results. */
function runRemainingTasks() {
  const { view } = batch.input;
  for (let taskIndex = words[TASK_INDEX]; taskIndex < batch.taskCount; taskIndex++) {
    const taskPosition = HEADER_BYTES + TASK_BYTES * taskIndex;
    const slotIndex = view.getInt32(taskPosition, true);
    const slot = findSlot(slotIndex);
    if (taskIndex % PREFETCH_TASK_COUNT === 0) prefetchBriefcases(taskIndex);
    words[COMPLETED_COUNT] = 0;
    if (slot === null) {
      if (slotIndex >= 0) writeResult(Item.EVICTED);
    } else if (
      taskIndex > batch.firstTaskIndex &&
      (words[TICK_COUNT] >= batch.endTick ||
        words[SLOW_CODE_ID] === slot.definition.code.id ||
        batch.resultsEnd > largeResultBytes)
    ) {
      writeResult(Item.DEFERRED);
    } else {
      try {
        runTask(slot, taskPosition);
      } catch (thrown) {
        if (thrown === REPEAT_RUNS || slot.definition.code.mustRepeatRun) abortTask(Item.EVICTED, '', '');
        else failTask(thrown);
      }
      beginStep(RUNTIME);
    }
    writeTicks();
    // A termination cannot separate these statements, because V8 checks for it only at calls and loops.
    batch.resultsEnd = output.position;
    words[TASK_INDEX] = taskIndex + 1;
  }
  discardSharedBodies();
  words[Word.OUTPUT_VERSION] = output.version;
  return output.position;
}

export const getControlBuffer = () => words.buffer;

export const getOutputBuffer = () => output.bytes.buffer;

/** Replaces the buffer into which the worker reads requests. @param {number} capacity */
export function createInputBuffer(capacity) {
  batch.input = new BodyDecoder(new Uint8Array(capacity));
  return batch.input.bytes.buffer;
}

/** Runs the request in the input buffer. */
export function runBatch() {
  const byteCount = words[BYTE_COUNT];
  const { input } = batch;
  input.position = 0;
  input.limit = byteCount;
  batch.taskCount = input.readInt();
  batch.firstTaskIndex = input.readInt();
  batch.taskTicks = input.readInt();
  batch.announcesTasks = input.readInt() !== 0;
  batch.recordsPosition = input.readInt();
  if (task.replayedLocations.size > 0) task.replayedLocations.clear();
  for (input.position = input.readInt(); input.position < byteCount;) applyCommand(input);
  output.reset();
  batch.resultsEnd = 0;
  batch.endTick = words[TICK_COUNT] + BATCH_SLICE_COUNT * batch.taskTicks;
  batch.reportedTick = words[SAMPLED_TICKS];
  words[TASK_INDEX] = batch.firstTaskIndex;
  words[BYTE_COUNT] = runRemainingTasks();
}

/** Continues after a termination. The interrupted task gets the result `item`. @param {number} item @param {string} message */
export function resumeBatch(item, message) {
  beginStep(RUNTIME);
  if (words[TASK_INDEX] < batch.taskCount) {
    const slot = findSlot(getCurrentSlotIndex());
    const result = item === Item.FAILED && slot?.recordTimeout() ? Item.EVICTED : item;
    abortTask(result, message, host.getTracedFrame(), true);
    writeTicks();
    batch.resultsEnd = output.position;
    words[TASK_INDEX]++;
  }
  return runRemainingTasks();
}

/** @param {number} position @param {number} runCount */
function readExpirations(position, runCount) {
  const { input } = batch;
  input.position = position;
  input.limit = batch.recordsPosition;
  /** @type {Expirations} */
  const expirations = {
    uncertainty: input.readString() || null,
    recordPosition: batch.recordsPosition + input.readVarInt(),
    firstOffset: input.readFloat(),
    firstDueMs: input.readFloat(),
    items: [],
  };
  for (let count = 0; count < runCount;) {
    const item = { name: input.readString(), offsetMs: input.readFloat(), messageCount: input.readVarInt() };
    expirations.items.push(item);
    count += 1 + item.messageCount;
  }
  return expirations;
}

restrictGlobals();
collectTypeFeedback();
