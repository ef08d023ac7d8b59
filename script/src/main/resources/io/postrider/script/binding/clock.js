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
 * Packages create scratch dates and unique keys while they load, so a bundle gets the same values in every worker.
 * @template T @param {boolean} isBundle @param {() => T} evaluate
 */
export function evaluateDeterministically(isBundle, evaluate) {
  let state = 1;
  const drawRandom = () => {
    state = (state * 48271) % 0x7fffffff;
    return state / 0x7fffffff;
  };
  readSubstitute = isBundle ? (name) => (name === 'Math.random' ? drawRandom() : 0) : refuseReading;
  const result = evaluate();
  restoreClock();
  return result;
}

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
