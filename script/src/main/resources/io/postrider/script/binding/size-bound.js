// Bounds the encoded size of a briefcase with few values, without encoding it. See journal/bugs/k19-transient-briefcase-size.md.
import { getArrayBuffer } from './byte-pool.js';
import { LazyChain } from './page.js';

/** @import { Chain } from './page.js' */
/** @import { Slot } from './slot.js' */

/** A traversal takes about 30 ns for each value. */
export const MAX_VALUE_COUNT = 16;
/** Covers the tag, length and attributes of any value, or all of a number or date. */
export const VALUE_BYTES = 32;
const OBJECT_PROTOTYPE = Object.prototype;
const { hasOwnProperty: hasOwnKey } = OBJECT_PROTOTYPE;

/** @type {Chain[]} */
const NO_CHAINS = [];

let remainingCount = 0;

/** @type {(value: any, slot: Slot) => number} */
function boundValue(value, slot) {
  if (--remainingCount < 0) return Number.POSITIVE_INFINITY;
  if (typeof value === 'string') return VALUE_BYTES + 2 * value.length;
  if (typeof value === 'bigint') return VALUE_BYTES + value.toString(16).length;
  const isInline = typeof value === 'object' && value !== null && !slot.store?.chainsByValue.has(value);
  return isInline ? VALUE_BYTES + boundObject(value, slot) : VALUE_BYTES;
}

/** @type {(object: any, slot: Slot) => number} */
function boundObject(object, slot) {
  if (ArrayBuffer.isView(object)) return getArrayBuffer(object).byteLength;
  if (object instanceof ArrayBuffer) return object.byteLength;
  // A constant or an error has more than its enumerable values.
  if (object instanceof Error) return Number.POSITIVE_INFINITY;
  const table = slot.definition.findTableOfObject(object);
  if (table !== undefined) return table.getContent(object).length + 2 * (table.idsByObject.get(object)?.length ?? 0);
  let byteCount = 0;
  if (Array.isArray(object)) {
    if (object.length > remainingCount) return Number.POSITIVE_INFINITY;
    for (let index = 0; index < object.length && remainingCount >= 0; index++)
      byteCount += boundValue(object[index], slot);
    return remainingCount < 0 ? Number.POSITIVE_INFINITY : byteCount;
  }
  if (Object.getPrototypeOf(object) !== OBJECT_PROTOTYPE && (object instanceof Map || object instanceof Set)) {
    for (const [key, value] of /** @type {any} */ (object instanceof Map ? Map : Set).prototype.entries.call(object)) {
      byteCount += boundValue(key, slot) + boundValue(value, slot);
      if (remainingCount < 0) return byteCount;
    }
  }
  for (const key in object) {
    if (hasOwnKey.call(object, key)) byteCount += 2 * key.length + boundValue(object[key], slot);
    if (remainingCount < 0) break;
  }
  return byteCount;
}

/** Returns infinity if `value`, which is in the briefcase of `slot`, has too many values. @param {unknown} value @param {Slot} slot */
export function boundValueBytes(value, slot) {
  remainingCount = MAX_VALUE_COUNT;
  return boundValue(value, slot);
}

/** Returns infinity if the open briefcase of `slot` has too many decoded values. Its code must not create getters. @param {Slot} slot */
export function boundBriefcaseBytes(slot) {
  let byteCount = boundValueBytes(slot.briefcase, slot) + (slot.store?.valueBytes ?? 0);
  // Runs can only have changed what is decoded.
  for (const chain of slot.store?.openChains ?? NO_CHAINS) {
    if (!Number.isFinite(byteCount)) break;
    if (chain.materialized !== null) byteCount += boundObject(chain.materialized, slot);
    else if (chain instanceof LazyChain) {
      for (const page of chain.loadedPages) byteCount += boundValue(page.content, slot);
      for (const { values } of chain.partialPages) byteCount += boundValue(values, slot);
    }
  }
  return byteCount;
}
