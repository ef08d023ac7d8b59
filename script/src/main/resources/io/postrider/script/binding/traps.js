import { applyIntegrity } from './briefcase-decoder.js';
import { Integrity } from './format.js';

/** @import { PagedArray } from './paged-array.js' */
/** @import { PagedTable } from './paged-table.js' */

const { EXTENSIBLE, SEALED, FROZEN } = Integrity;

/** The global constructor is later replaced by one whose proxies the briefcase refuses. */
export const NativeProxy = Proxy;

/** @type {(key: PropertyKey) => number} Returns the array index that `key` denotes, or -1. */
export function parseIndex(key) {
  if (typeof key !== 'string' || key === '' || (key.length > 1 && key.charCodeAt(0) === 48)) return -1;
  let index = 0;
  for (let position = 0; position < key.length; position++) {
    const digit = key.charCodeAt(position) - 48;
    if (digit < 0 || digit > 9) return -1;
    index = 10 * index + digit;
  }
  return index < 0xffffffff ? index : -1;
}

/**
 * The proxy traps of a paged object or array, which serve ordinary reads and writes from the pages. Any other operation
 * moves all entries to the target and removes the traps, so that the engine's own semantics apply.
 * @template {PagedTable | PagedArray} T
 */
export class LazyTraps {
  /** @param {T} chain */
  constructor(chain) {
    this.chain = chain;
  }

  /** @param {any} target */
  materialize(target) {
    this.chain.copyEntries(target);
    this.chain.materialized = applyIntegrity(target, this.chain.integrity);
    Object.setPrototypeOf(this, null);
    return target;
  }

  /** @param {object} target @param {PropertyKey} key */
  has(target, key) {
    return this.chain.has(key) || key in target;
  }

  /** @param {object} target @param {PropertyKey} key @param {any} value @param {unknown} receiver */
  set(target, key, value, receiver) {
    const { chain } = this;
    const isOrdinary = chain.has(key)
      ? chain.integrity < FROZEN
      : chain.integrity === EXTENSIBLE && this.canAdd(key) && !(key in target);
    if (!isOrdinary || receiver !== chain.value) {
      return Reflect.set(
        chain.integrity === EXTENSIBLE && !chain.has(key) ? target : this.materialize(target),
        key,
        value,
        receiver,
      );
    }
    chain.set(key, value);
    return true;
  }

  /** @param {PropertyKey} key @returns {boolean} */
  canAdd(key) {
    return typeof key === 'string';
  }

  /** @param {object} target @param {PropertyKey} key @param {PropertyDescriptor} descriptor */
  defineProperty(target, key, descriptor) {
    const isOrdinary = 'value' in descriptor && descriptor.writable && descriptor.enumerable && descriptor.configurable;
    if (!isOrdinary || !this.canAdd(key) || this.chain.integrity !== EXTENSIBLE) {
      return Reflect.defineProperty(this.materialize(target), key, descriptor);
    }
    this.chain.set(key, descriptor.value);
    return true;
  }

  /** @param {object} target @param {PropertyKey} key */
  deleteProperty(target, key) {
    if (this.chain.integrity >= SEALED) this.materialize(target);
    else this.chain.delete(key);
    return Reflect.deleteProperty(target, key);
  }

  /** @param {object} target @param {PropertyKey} key @returns {PropertyDescriptor | undefined} */
  getOwnPropertyDescriptor(target, key) {
    const { chain } = this;
    if (chain.integrity >= SEALED) return Reflect.getOwnPropertyDescriptor(this.materialize(target), key);
    return chain.has(key) ? { value: chain.get(key), writable: true, enumerable: true, configurable: true } : undefined;
  }

  /** @param {object} target */
  isExtensible(target) {
    return this.chain.integrity === EXTENSIBLE || Reflect.isExtensible(this.materialize(target));
  }

  /** @param {object} target */
  preventExtensions(target) {
    return Reflect.preventExtensions(this.materialize(target));
  }

  /** @param {object} target @param {object | null} prototype */
  setPrototypeOf(target, prototype) {
    return Reflect.setPrototypeOf(this.materialize(target), prototype);
  }
}
