import { PRIVATE_FIELDS } from './briefcase-encoder.js';
import { restoreClock } from './clock.js';
import { ConstantTable, hasEqualContent } from './constants.js';
import { beginStep, Phase } from './control.js';
import { Counterparts } from './counterparts.js';
import { Handler, Refusal } from './definitions.js';
import { defineValue, describeValue, isObject } from './format.js';
import { builtInObjects } from './intrinsics.js';
import { localeMode } from './locales.js';
import { displayValue } from './printer.js';

/** @import { Definition } from './definitions.js' */

const NO_CONSTANTS = new ConstantTable('', null);

/** Resolves the ids that one definition has stored to the constants and classes of its replacement, or else to copies. */
export class ConstantConverter {
  counterparts = new Counterparts();
  /** @type {Map<object, unknown>} */
  conversions = new Map();
  /** @type {Map<object, object[]>} The stored constants that have become each object of the replacement. */
  constantsByCandidate = new Map();
  /** @type {Set<unknown> | null} */
  constantKeys = null;
  /** @type {boolean | null} */
  canEvaluatePrevious = null;

  /** @param {Definition} previous @param {Definition} replacement @param {boolean} skipsMigration @param {() => Set<unknown>} collectKeys */
  constructor(previous, replacement, skipsMigration, collectKeys) {
    this.collectKeys = collectKeys;
    this.skipsMigration = skipsMigration;
    this.previous = previous;
    this.replacement = replacement;
    this.hasSameSource = previous.code.source === replacement.code.source;
  }

  /** @param {string} id */
  getTableOfId(id) {
    this.canEvaluatePrevious ??= this.tryEvaluatePrevious();
    return this.canEvaluatePrevious ? this.previous.getTableOfId(id) : NO_CONSTANTS;
  }

  /** Code that this engine cannot load must still be replaceable. */
  tryEvaluatePrevious() {
    const { previous, replacement } = this;
    try {
      localeMode.isFormat1 = previous.isFormat1;
      previous.ensureEvaluated();
    } catch {
      restoreClock();
      return false;
    } finally {
      localeMode.isFormat1 = replacement.isFormat1;
      beginStep(Phase.RUNTIME);
    }
    this.counterparts.addRoots(previous.params, replacement.params);
    if (!this.hasSameSource) this.counterparts.addCode(previous.code, replacement.code);
    return true;
  }

  /** @param {object} object @returns {any[]} */
  listCandidates(object) {
    const id = this.hasSameSource && this.previous.getTableOfId('this').idsByObject.get(object);
    return id
      ? [this.replacement.getTableOfId(id).objectsById.get(id)].filter(isObject)
      : this.counterparts.listCandidates(object);
  }

  /** @param {string} id */
  findPrototype(id) {
    const prototype = this.getTableOfId(id).objectsById.get(id);
    if (!this.canEvaluatePrevious) this.requireMigration('an instance of a class of the previous code');
    return prototype && this.convertPrototype(prototype);
  }

  /** @param {any} prototype @returns {object | undefined} */
  convertPrototype(prototype) {
    if (builtInObjects.has(prototype)) return prototype;
    const className = prototype.constructor?.name;
    const match = this.listCandidates(prototype).find((candidate) => candidate.constructor?.name === className);
    if (match === undefined)
      this.requireMigration(`an instance of ${className || 'an anonymous class'}`, prototype.constructor);
    return match;
  }

  /** @param {any} constant @returns {any} */
  convertConstant(constant) {
    if (!isObject(constant) || builtInObjects.has(constant)) return constant;
    if (this.conversions.has(constant)) return this.conversions.get(constant);
    const match = this.listCandidates(constant).find(
      (candidate) =>
        hasEqualContent(constant, candidate, this.previous.code.bundle !== null) &&
        !this.wouldMergeKeys(constant, candidate),
    );
    const converted = match ?? this.createCopy(constant);
    this.conversions.set(constant, converted);
    if (match !== undefined)
      this.constantsByCandidate.set(match, [...(this.constantsByCandidate.get(match) ?? []), constant]);
    else if (isObject(converted)) this.copyMembers(constant, converted);
    return converted;
  }

  /** Two keys must not become one object, because their collection would lose an entry. @param {object} constant @param {object} candidate */
  wouldMergeKeys(constant, candidate) {
    const others = this.constantsByCandidate.get(candidate);
    if (others === undefined) return false;
    this.constantKeys ??= this.collectKeys();
    const keys = this.constantKeys;
    return keys.has(constant) && others.some((other) => keys.has(other));
  }

  /** Returns a copy without the members that can lead back to `constant`. @param {any} constant */
  createCopy(constant) {
    if (typeof constant === 'function' || constant instanceof RegExp) {
      this.requireMigration(displayValue(constant), constant);
      return displayValue(constant);
    }
    let base = Object.getPrototypeOf(constant);
    while (base !== null && !builtInObjects.has(base)) base = Object.getPrototypeOf(base);
    if (constant instanceof ArrayBuffer) return new Uint8Array(constant).slice().buffer;
    if (ArrayBuffer.isView(constant)) {
      const { buffer, byteOffset, length, byteLength } = /** @type {any} */ (constant);
      return new base.constructor(this.convertConstant(buffer), byteOffset, length ?? byteLength);
    }
    if (Array.isArray(constant)) return new Array(constant.length);
    if (constant instanceof Date) return new Date(constant);
    return [Map, Set, Error].some((type) => constant instanceof type) ? new base.constructor([]) : Object.create(base);
  }

  /** @param {any} constant @param {any} copy */
  copyMembers(constant, copy) {
    const convert = (/** @type {unknown} */ member) => this.convertConstant(member);
    const convertKey = (/** @type {unknown} */ key) => {
      const converted = convert(key);
      if (!copy.has(converted)) return converted;
      const keyCopy = this.createCopy(key);
      if (isObject(keyCopy)) this.copyMembers(key, keyCopy);
      return keyCopy;
    };
    if (copy instanceof Map)
      Map.prototype.forEach.call(constant, (value, key) => copy.set(convertKey(key), convert(value)));
    if (copy instanceof Set) Set.prototype.forEach.call(constant, (element) => copy.add(convertKey(element)));
    const isError = constant instanceof Error;
    for (const key of ArrayBuffer.isView(constant) ? [] : Object.getOwnPropertyNames(constant)) {
      const descriptor = Object.getOwnPropertyDescriptor(constant, key) ?? {};
      if (isError || (descriptor.enumerable && 'value' in descriptor))
        defineValue(copy, key, convert(Reflect.get(constant, key)), descriptor.enumerable);
    }
    const prototype = Object.getPrototypeOf(constant);
    if (PRIVATE_FIELDS in constant) this.requireMigration(`${describeValue(constant)} with private fields`);
    else if (prototype !== null)
      Object.setPrototypeOf(copy, this.convertPrototype(prototype) ?? Object.getPrototypeOf(copy));
  }

  /** @param {string} description A stored value that loses its class or its code. @param {unknown} [code] That class or function. */
  requireMigration(description, code) {
    if (this.skipsMigration || this.replacement.code.handlers[Handler.REPLACE] !== undefined) return;
    if (isObject(code) && this.counterparts.unmatchedValues.has(code)) {
      throw new Refusal(
        `the briefcase holds ${description}, which the new code lacks or has at an ambiguous index of an array, Set or Map; ` +
          'add migrateBriefcase and assign it again there',
      );
    }
    throw new Refusal(
      `the briefcase holds ${description}, which the new code lacks; keep it in the definition, or add migrateBriefcase`,
    );
  }
}
