// Each worker evaluates a definition again, so its constants must not depend on the time or on random numbers.
import { replaceMembers } from './collections.js';

/** @type {((name: string) => number) | null} While set, it replaces the clock and Math.random. */
let readSubstitute = null;

/** @param {string} name @returns {never} */
function refuseReading(name) {
  throw new TypeError(
    `a constant cannot depend on ${name}, because each node evaluates it again; use createBriefcase or params`,
  );
}

/**
 * The clock reads `timeMs`, which also seeds Math.random. With null, both throw. Packages create scratch dates and unique
 * keys while they load, and code of storage format 1 was accepted with such constants.
 * @template T @param {number | null} timeMs @param {() => T} evaluate
 */
export function evaluateDeterministically(timeMs, evaluate) {
  let state = ((timeMs ?? 0) % 0x7ffffffe) + 1;
  let readsClock = false;
  const drawRandom = () => {
    state = (state * 48271) % 0x7fffffff;
    return state / 0x7fffffff;
  };
  readSubstitute = (name) => {
    readsClock = true;
    if (timeMs === null) return refuseReading(name);
    return name === 'Math.random' ? drawRandom() : timeMs;
  };
  const result = evaluate();
  restoreClock();
  return { result, readsClock };
}

export const isEvaluating = () => readSubstitute !== null;

/** Must follow an evaluation that threw or was terminated. */
export function restoreClock() {
  readSubstitute = null;
}

export function replaceClock() {
  const NativeDate = /** @type {any} */ (Date);
  const { now } = Date;
  const { random } = Math;
  const readClock = () => (readSubstitute === null ? now() : readSubstitute('the clock'));
  /** @param {unknown[]} values */
  function createDate(...values) {
    if (new.target === undefined) return String(new NativeDate(readClock()));
    return Reflect.construct(
      NativeDate,
      values.length > 0 ? values : [readClock()],
      new.target === createDate ? NativeDate : new.target,
    );
  }
  Object.defineProperties(createDate, Object.getOwnPropertyDescriptors(NativeDate));
  replaceMembers(createDate, { now: () => readClock() });
  replaceMembers(NativeDate.prototype, { constructor: createDate });
  replaceMembers(globalThis, { Date: createDate });
  replaceMembers(Math, { random: () => (readSubstitute === null ? random() : readSubstitute('Math.random')) });
}
