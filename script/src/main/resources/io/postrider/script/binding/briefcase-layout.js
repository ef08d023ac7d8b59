// The briefcases of one code nearly always have the same keys. While they do, their size is a constant plus the lengths of
// their strings and arrays, which compiled code adds up without a traversal. See journal/design/javascript-message-path.md.
import { boundBriefcaseBytes, boundValueBytes, MAX_VALUE_COUNT, VALUE_BYTES } from './size-bound.js';

/** @import { Slot } from './slot.js' */
/** @typedef {(briefcase: unknown, slot: Slot) => number} LayoutBound Returns infinity for another layout. */

const MISSES_BEFORE_FIRST_COMPILATION = 32;
/** Limits the keys, which become source text. */
const MAX_SAMPLE_BYTES = 64 << 10;
/** Reading it calls no getter, and tells V8's compilers the hidden class, so that they fold `getPrototypeOf`. */
const ABSENT_KEY = Symbol('absent');
const createFunction = Function;

/** @type {(value: unknown, slot: Slot) => boolean} Returns false for a constant. */
const isPlainObject = (value, slot) =>
  typeof value === 'object' &&
  value !== null &&
  !Array.isArray(value) &&
  Object.getPrototypeOf(value) === Object.prototype &&
  !slot.definition.findTableOfObject(value);

/** Prints the statements that add the bound of a value to `byteCount`, if that value has the layout of a sample. */
class BoundPrinter {
  valueCount = 0;
  keyBytes = 0;

  /** @param {Slot} slot */
  constructor(slot) {
    this.slot = slot;
  }

  /** @param {any} sample @param {string} expression @returns {string} */
  printValue(sample, expression) {
    const name = `value${this.valueCount++}`;
    let statements;
    if (isPlainObject(sample, this.slot)) statements = this.printObject(sample, name);
    else if (Array.isArray(sample) && !this.slot.definition.findTableOfObject(sample)) statements = printArray(name);
    else statements = printLeaf(name);
    return `const ${name} = ${expression}; ${statements}`;
  }

  /** An object that has all keys of `sample`, and as many, has no other. @param {any} sample @param {string} name */
  printObject(sample, name) {
    const keys = Object.keys(sample);
    this.keyBytes += 2 * keys.join('').length;
    return `if (typeof ${name} !== 'object' || ${name} === null) return Infinity;
      if (${name}[ABSENT_KEY] !== undefined || getPrototypeOf(${name}) !== objectPrototype) return Infinity;
      ${keys.map((key) => this.printValue(sample[key], `${name}[${JSON.stringify(key)}]`)).join('')}
      keyCount = 0;
      for (const key in ${name}) keyCount++;
      if (keyCount !== ${keys.length}) return Infinity;`;
  }
}

/** A missing key reads as undefined, or as an inherited function. @param {string} name */
const printLeaf = (name) => `
  if (typeof ${name} === 'string') byteCount += 2 * ${name}.length;
  else if (typeof ${name} !== 'number' && typeof ${name} !== 'boolean' && ${name} !== null) {
    if (typeof ${name} !== 'object') return Infinity;
    byteCount += boundValueBytes(${name}, slot);
  }`;

/** @param {string} name */
const printArray = (name) => `
  if (!isArray(${name}) || ${name}.length > ${MAX_VALUE_COUNT}) return Infinity;
  byteCount += ${VALUE_BYTES} * ${name}.length;
  for (let index = 0; index < ${name}.length; index++) { const element = ${name}[index]; ${printLeaf('element')} }`;

/** @type {(slot: Slot) => LayoutBound} The briefcase of `slot` must have few values. */
function compileBound(slot) {
  const printer = new BoundPrinter(slot);
  const statements = printer.printValue(slot.briefcase, 'briefcase');
  // Only a constant can have a getter, which may throw.
  return createFunction(
    'helpers',
    `const { ABSENT_KEY, boundValueBytes, getPrototypeOf, isArray, objectPrototype } = helpers;
    return function boundLayout(briefcase, slot) {
      let byteCount = ${VALUE_BYTES * printer.valueCount + printer.keyBytes}, keyCount;
      try { ${statements} } catch { return Infinity; }
      return byteCount;
    }`,
  )({
    ABSENT_KEY,
    boundValueBytes,
    getPrototypeOf: Object.getPrototypeOf,
    isArray: Array.isArray,
    objectPrototype: Object.prototype,
  });
}

export class BriefcaseLayout {
  /** @type {LayoutBound} */
  boundBytes = () => Number.POSITIVE_INFINITY;
  /** Whether `boundBytes` verifies that the briefcase has the prototype of a plain object. */
  checksPrototype = false;
  /** Whether the briefcase had this layout after the last run of the current task. */
  hasMatched = false;
  missCount = 0;
  /** Doubles, so that compiling takes a vanishing share of the time of code whose layouts keep changing. */
  missLimit = MISSES_BEFORE_FIRST_COMPILATION;

  /** Bounds a briefcase that does not have this layout, and sometimes adopts its layout. @param {Slot} slot */
  boundOtherBriefcase(slot) {
    const byteCount = boundBriefcaseBytes(slot);
    if (slot.store === null && byteCount <= MAX_SAMPLE_BYTES && ++this.missCount >= this.missLimit) {
      this.missLimit *= 2;
      const boundBytes = compileBound(slot);
      const checksPrototype = isPlainObject(slot.briefcase, slot);
      // A termination cannot separate these statements.
      this.boundBytes = boundBytes;
      this.checksPrototype = checksPrototype;
    }
    return byteCount;
  }
}
