// Compares strings without a call of the host for each comparison, with which a large sort would time out.
import { callUnicodeFunction, isDefaultLocale } from './unicode.js';

const MAX_KEYED_LENGTH = 256;
const MAX_CACHE_BYTES = 8 << 20;
const ENTRY_BYTES = 64;

/** ICU's order. It ignores the other control characters, whose weight is 0 here. */
const ASCII_ORDER = '\t\n\v\f\r _-,;:!?.\'"()[]{}@*/\\&#%`^+<=>|~$0123456789abcdefghijklmnopqrstuvwxyz';
const ASCII_WEIGHTS = Uint8Array.from(
  { length: 128 },
  (_, code) => ASCII_ORDER.indexOf(String.fromCharCode(code).toLowerCase()) + 1,
);

/** @type {Map<string, Map<string, string>>} */
const sortKeysByTag = new Map();
let cacheBytes = 0;

/** @type {(first: string, second: string) => number | undefined} Returns undefined at a character that has no weight. */
function compareAscii(first, second) {
  let caseOrder = 0;
  for (let index = 0; index < first.length || index < second.length; index++) {
    const firstWeight = index < first.length ? ASCII_WEIGHTS[first.charCodeAt(index)] : -1;
    const secondWeight = index < second.length ? ASCII_WEIGHTS[second.charCodeAt(index)] : -1;
    if (!firstWeight || !secondWeight) return undefined;
    if (firstWeight !== secondWeight) return firstWeight < secondWeight ? -1 : 1;
    caseOrder ||= Math.sign(second.charCodeAt(index) - first.charCodeAt(index));
  }
  return caseOrder;
}

/** @type {(text: string, tag: string) => string} */
function getSortKey(text, tag) {
  let key = sortKeysByTag.get(tag)?.get(text);
  if (key !== undefined) return key;
  key = callUnicodeFunction('getSortKey', tag, [text, tag]);
  if (cacheBytes > MAX_CACHE_BYTES) {
    sortKeysByTag.clear();
    cacheBytes = 0;
  }
  cacheBytes += ENTRY_BYTES + 2 * text.length + key.length;
  // A substring would retain the string that it is a part of.
  sortKeysByTag.set(tag, (sortKeysByTag.get(tag) ?? new Map()).set(text.split('').join(''), key));
  return key;
}

/** @type {(first: string, second: string, tag: string) => number} An empty `tag` selects the order of storage format 1. */
export function compareStrings(first, second, tag) {
  const order = isDefaultLocale(tag) ? compareAscii(first, second) : undefined;
  if (order !== undefined) return order;
  if (tag === '' || Math.max(first.length, second.length) > MAX_KEYED_LENGTH)
    return Number(callUnicodeFunction('compare', tag, [first, second, tag]));
  const firstKey = getSortKey(first, tag);
  const secondKey = getSortKey(second, tag);
  return firstKey < secondKey ? -1 : Number(firstKey !== secondKey);
}
