// What the binding shares with its worker process. ControlBlock.java documents the words and the phases.

export const Word = Object.freeze({
  STEP: 0,
  TASK_INDEX: 1,
  COMPLETED_COUNT: 2,
  TIMEOUT_MS: 3,
  CODE_ID: 4,
  CODE_RUN_COUNT: 5,
  OUTPUT_VERSION: 6,
  STATEMENT: 7,
  BYTE_COUNT: 8,
  TICK_COUNT: 16,
  SLOW_CODE_ID: 17,
  SAMPLED_TICKS: 18,
});

export const Phase = Object.freeze({ RUNTIME: 0, DECODE: 1, HANDLER: 2, COMMIT: 3, EVALUATE: 4 });

const { STEP } = Word;
const PHASE_MASK = 7;

const words = new Int32Array(32);
export const controlWords = words;

/**
 * The functions of HostFunctions.java. Binary strings have one character per byte.
 * @type {{
 *   checkEffect(start: number, end: number): string | null,
 *   announceTask(): void,
 *   instrumentSource(source: string): string,
 *   callUnicodeFunction(name: string, ...values: string[]): string,
 *   collectScopes(closure: Function, scopes: object[]): void,
 *   getTracedFrame(): string,
 *   admitResult(byteCount: number): string,
 *   encodeText(text: string): string,
 *   decodeText(binary: string, encoding: string, isFatal: boolean, isLast: boolean): string | null,
 * }}
 */
export const host = Reflect.get(globalThis, 'host');

/**
 * @type {{
 *   maxMessageBytes: number, maxNestingDepth: number, maxNameBytes: number, maxBriefcaseBytes: number,
 *   handlerTimeoutMs: number, maxOutboxBytes: number, largeResultBytes: number,
 * }}
 */
export const limits = Reflect.get(globalThis, 'limits');

/** Starts a step, whose duration the watchdog limits according to `phase`. @param {number} phase */
export function beginStep(phase) {
  words[STEP] = ((words[STEP] | PHASE_MASK) + 1 + phase) & 0x3fffffff;
}

/**
 * Runs work of the runtime that must not be charged to the current step, whose time then starts again.
 * @template T @param {() => T} work
 */
export function callUntimed(work) {
  const phase = words[STEP] & PHASE_MASK;
  beginStep(Phase.RUNTIME);
  try {
    return work();
  } finally {
    beginStep(phase);
  }
}
