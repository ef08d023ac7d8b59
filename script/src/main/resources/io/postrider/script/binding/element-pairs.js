// Matches the elements of a list with those of its replacement. Code is matched by its text and captured values, because an insertion shifts indexes.
import { listCapturedValues } from './closures.js';
import { isObject } from './format.js';
import { builtInObjects, opaqueObjects } from './intrinsics.js';
import { listContent } from './package-snapshot.js';

/** Keeps the search linear if each element can reach all others. */
const MAX_SIGNATURE_VALUE_COUNT = 256;

/** @typedef {{value: any, index: number, parts: unknown[], signature: string, name: string, mayHaveCode: boolean}} ListElement */
/** @typedef {Map<object, {members: unknown[], captures: unknown[]}>} PartCache */

/** @type {(value: Function) => string} Omits the numbers that depend on the rest of the bundle. */
export const getStableText = (value) => Function.prototype.toString.call(value).replace(/__(m|shared)\d+/g, '');

/** @type {(object: any) => unknown[]} Includes the method of StateTracker.java, because such an instance cannot be copied either. */
function readPrivateFields(object) {
  try {
    return '__readPrivate' in object ? [object.__readPrivate, object.__readPrivate()] : [];
  } catch {
    return []; // An object can inherit the method without the fields.
  }
}

/** @type {(object: object) => boolean} */
const isOpaque = (object) => builtInObjects.has(object) || opaqueObjects.has(object);

/** @type {(object: any) => unknown[]} */
function listSignatureValues(object) {
  if (typeof object === 'function') return [object.name, getStableText(object)];
  if (isOpaque(object)) return [];
  if (Object.hasOwn(object, 'constructor')) return [object.constructor?.name || object.constructor];
  if (object instanceof RegExp) return [String(object)];
  const prototype = Object.getPrototypeOf(object);
  const getters =
    prototype === Object.prototype
      ? Object.values(Object.getOwnPropertyDescriptors(object)).flatMap(({ get }) => get ?? [])
      : [];
  return [prototype, ...getters, ...listContent(object), ...readPrivateFields(object)];
}

/** @type {(value: unknown, cache: PartCache, includesCapture: (captured: unknown) => boolean) => unknown[]} */
function listParts(value, cache, includesCapture) {
  const parts = [value];
  const visited = new Set();
  for (const part of parts) {
    if (!isObject(part) || visited.has(part)) continue;
    visited.add(part);
    const entry = cache.get(part) ?? {
      members: listSignatureValues(part).slice(0, MAX_SIGNATURE_VALUE_COUNT),
      captures: typeof part === 'function' && !isOpaque(part) ? listCapturedValues(part) : [],
    };
    cache.set(part, entry);
    parts.push(
      ...[...entry.members, ...entry.captures.filter(includesCapture)].slice(
        0,
        MAX_SIGNATURE_VALUE_COUNT - parts.length,
      ),
    );
  }
  return parts;
}

/** @type {(parts: unknown[]) => string} */
const formatSignature = (parts) => parts.map((part) => (isObject(part) ? '' : String(part))).join('\0');

/** @type {(values: unknown[], cache: PartCache) => ListElement[]} Omits the captured values. */
const describeElements = (values, cache) =>
  values.map((value, index) => {
    const parts = listParts(value, cache, () => false);
    return {
      value,
      index,
      parts,
      signature: formatSignature(parts),
      name: typeof value === 'function' ? value.name : '',
      mayHaveCode: parts.length === MAX_SIGNATURE_VALUE_COUNT || parts.some((part) => typeof part === 'function'),
    };
  });

/** Returns the objects that closures of several elements have captured. @param {ListElement[]} elements @param {PartCache} cache */
function collectSharedCaptures(elements, cache) {
  const seen = new Set();
  const shared = new Set();
  for (const { parts } of elements) {
    for (const captured of new Set(
      parts.flatMap((part) => (isObject(part) && cache.get(part)?.captures) || []).filter(isObject),
    ))
      (seen.has(captured) ? shared : seen).add(captured);
  }
  return shared;
}

/** @type {(element: ListElement, elementsBySignature: Map<string, ListElement[]>) => number} For an element without functions. */
function findDataIndex({ index, parts, signature }, elementsBySignature) {
  // Other data can become a copy if it has moved, but a regular expression cannot.
  const matches = parts.some((part) => part instanceof RegExp) ? elementsBySignature.get(signature) : [];
  return matches?.length === 1 ? matches[0].index : index;
}

/**
 * Omits an element with code whose counterpart is ambiguous.
 * @param {unknown[]} previousValues @param {unknown[]} values @param {PartCache} cache
 * @param {Set<unknown>} unmatchedValues Receives the omitted elements and their members.
 * @returns {Map<number, number>} The index in `values` for an index in `previousValues`.
 */
export function matchElements(previousValues, values, cache, unmatchedValues) {
  const indexes = new Map();
  if (!previousValues.some(isObject)) return indexes;
  let [previous, elements] = [previousValues, values].map((list) => describeElements(list, cache));
  // The closures of one factory share a name, which then identifies none of them.
  for (const list of [previous, elements]) {
    for (const group of Map.groupBy(list, ({ name }) => name).values())
      if (group.length > 1) for (const element of group) element.name = '';
  }
  const elementsBySignature = Map.groupBy(elements, ({ signature }) => signature);
  for (const element of previous) {
    if (!element.mayHaveCode) indexes.set(element.index, findDataIndex(element, elementsBySignature));
  }
  let isShifted = previous.length !== elements.length;
  const previousWithCode = previous.filter(({ mayHaveCode }) => mayHaveCode);
  previous = previousWithCode;
  const usedIndexes = new Set();
  const shared = collectSharedCaptures([...previous, ...elements], cache);
  /** @type {(includesCapture: (captured: unknown) => boolean) => (element: ListElement) => string} */
  const withCaptures =
    (includesCapture) =>
    ({ value }) =>
      formatSignature(listParts(value, cache, includesCapture));
  const getFullSignature = withCaptures(() => true);
  // Captured values only break ties, because a table that all closures share changes with the list.
  /** @type {((element: ListElement) => string)[]} */
  const keyFunctions = [
    ({ signature }) => signature,
    withCaptures((captured) => !isObject(captured)),
    withCaptures((captured) => !shared.has(captured)),
    getFullSignature,
    ({ name }) => name,
  ];
  for (const getKey of keyFunctions) {
    if (previous.length === 0) break;
    const elementsByKey = Map.groupBy(elements, getKey);
    for (const [key, group] of Map.groupBy(previous, getKey)) {
      const matches = elementsByKey.get(key);
      if (!key || matches?.length !== group.length || (group.length > 1 && getKey !== getFullSignature)) continue;
      for (const [rank, { index }] of matches.entries()) {
        indexes.set(group[rank].index, index);
        usedIndexes.add(index);
        isShifted ||= group[rank].index !== index;
      }
    }
    previous = previous.filter(({ index }) => !indexes.has(index));
    elements = elements.filter(({ index }) => !usedIndexes.has(index));
  }
  // The remaining elements were edited in place.
  if (!isShifted) for (const { index } of previous) indexes.set(index, index);
  // From [a, b] to [b, c] is either a move of b or two edits in place, and only a function name decides which.
  const hasEdits = previous.length > 0 && elements.some(({ mayHaveCode }) => mayHaveCode);
  for (const { index, name, parts } of previousWithCode) {
    if (hasEdits && !name && indexes.get(index) !== index) indexes.delete(index);
    if (!indexes.has(index)) for (const part of parts) unmatchedValues.add(part);
  }
  return indexes;
}
