// Finds the objects of a replacement that have the same variable name and path as those of the definition that it replaces.
import { getStableText, matchElements } from './element-pairs.js';
import { isObject } from './format.js';
import { builtInObjects, opaqueObjects } from './intrinsics.js';
import { parseIndex } from './traps.js';

/** @import { Code } from './definitions.js' */
/** @typedef {[any, any]} Pair A value of the previous definition, and one of the replacement. */
/** @typedef {{fileName: string, isPackage: boolean, name: string, value: any}} Variable */

/** Keeps the search linear in the size of the previous definition. */
const MAX_CANDIDATE_COUNT = 8;

/** @type {((variable: Variable) => string)[]} The most specific key is first. The last finds a declaration in another file. */
const VARIABLE_KEYS = [
  ({ fileName, name, value }) => `${fileName}/${name}/${typeof value === 'function' ? getStableText(value) : ''}`,
  ({ fileName, name }) => `${fileName}/${name}`,
  ({ fileName, name, isPackage }) => (isPackage || /^(__)?default$/.test(name) ? `${fileName}/${name}` : name),
];

/** @type {(code: Code) => Variable[]} */
function listVariables({ bundle }) {
  /** @type {(module: any, name: string, read: () => any) => Variable[]} */
  const readVariable = ({ fileName, isPackage }, name, read) => {
    try {
      const value = read();
      // BundlePrinter.java numbers the objects that have no variable of their own.
      const stableName = name.startsWith('__shared') ? typeof value === 'function' && value.name : name;
      return isObject(value) && stableName ? [{ fileName, isPackage, name: stableName, value }] : [];
    } catch {
      return []; // Loading left the variable's scope before its declaration.
    }
  };
  const topLevel = (bundle?.modules ?? []).flatMap((module) =>
    [...new Set([...Object.keys(module.namespace), ...Object.keys(module.variables)])].flatMap((name) =>
      readVariable(module, name, () => (name in module.namespace ? module.namespace : module.variables)[name]),
    ),
  );
  // The local variable of a factory does not tell its results apart.
  const namedValues = new Set(topLevel.map(({ value }) => value));
  const captured = (bundle?.scopes ?? []).flatMap(({ module, getters }) =>
    Object.keys(getters).flatMap((name) => readVariable(module, name, getters[name])),
  );
  return [...topLevel, ...captured.filter(({ value }) => !namedValues.has(value))];
}

/** @type {(value: unknown) => value is Map<any, any> | Set<any>} */
const isCollection = (value) => (value instanceof Map || value instanceof Set) && !Object.hasOwn(value, 'constructor');

export class Counterparts {
  /** @type {Map<object, object[]>} */
  candidatesByObject = new Map();
  /** @type {Pair[]} */
  namedPairs = [];
  /** @type {Pair[]} An insertion shifts these, so they are followed last. */
  indexedPairs = [];
  /** @type {import('./element-pairs.js').PartCache} */
  signatureValues = new Map();
  /** @type {Set<unknown>} The list elements without a unique counterpart, and their members. */
  unmatchedValues = new Set();

  /** @param {Code} previous @param {Code} replacement */
  addCode(previous, replacement) {
    const getDefinition = (/** @type {Code} */ code) => code.bundle?.definition ?? code.object;
    const [previousVariables, variables] = [previous, replacement].map(listVariables);
    this.addRoots(getDefinition(previous), getDefinition(replacement));
    for (const getKey of VARIABLE_KEYS) {
      const variablesByKey = Map.groupBy(variables, getKey);
      for (const [key, group] of Map.groupBy(previousVariables, getKey)) {
        const [previousValues, values] = [group, variablesByKey.get(key) ?? []].map((members) => [
          ...new Set(members.map(({ value }) => value)),
        ]);
        if (previousValues.length !== values.length) continue;
        if (values.length === 1) this.namedPairs.push([previousValues[0], values[0]]);
        else this.addElements(previousValues, values);
      }
    }
  }

  /** @param {unknown} previous @param {unknown} replacement */
  addRoots(previous, replacement) {
    this.namedPairs.push([previous, replacement]);
  }

  /** Returns the objects at the paths of `object`, the best match first. @param {object} object */
  listCandidates(object) {
    while (this.namedPairs.length > 0) {
      for (const pair of this.namedPairs) this.visitPair(...pair);
      this.namedPairs = this.indexedPairs;
      this.indexedPairs = [];
    }
    return this.candidatesByObject.get(object) ?? [];
  }

  /** @param {any} previous @param {any} replacement */
  visitPair(previous, replacement) {
    if (![previous, replacement].every((value) => isObject(value) && !builtInObjects.has(value))) return;
    const candidates = this.candidatesByObject.get(previous) ?? [];
    if (candidates.includes(replacement) || candidates.length === MAX_CANDIDATE_COUNT) return;
    this.candidatesByObject.set(previous, [...candidates, replacement]);
    if (opaqueObjects.has(previous) || opaqueObjects.has(replacement)) return;
    this.namedPairs.push([Object.getPrototypeOf(previous), Object.getPrototypeOf(replacement)]);
    if (ArrayBuffer.isView(previous)) {
      if (ArrayBuffer.isView(replacement)) this.namedPairs.push([previous.buffer, replacement.buffer]);
      return;
    }
    if (isCollection(previous) && isCollection(replacement)) this.addEntries(previous, replacement);
    if (Array.isArray(previous) && Array.isArray(replacement))
      this.addElements(Array.from(previous), Array.from(replacement));
    for (const key of Reflect.ownKeys(previous)) {
      if (Array.isArray(previous) && parseIndex(key) >= 0) continue;
      const [first, second] = [previous, replacement].map((owner) => Object.getOwnPropertyDescriptor(owner, key) ?? {});
      for (const part of /** @type {const} */ (['value', 'get', 'set'])) {
        if (isObject(first[part])) this.namedPairs.push([first[part], second[part]]);
      }
    }
  }

  /** @param {unknown[]} previousValues @param {unknown[]} values */
  addElements(previousValues, values) {
    for (const [previousIndex, index] of matchElements(
      previousValues,
      values,
      this.signatureValues,
      this.unmatchedValues,
    ))
      this.indexedPairs.push([previousValues[previousIndex], values[index]]);
  }

  /** @param {Map<any, any> | Set<any>} previous @param {Map<any, any> | Set<any>} replacement */
  addEntries(previous, replacement) {
    const [previousEntries, entries] = [previous, replacement].map((collection) => [
      .../** @type {any} */ (collection instanceof Map ? Map : Set).prototype.entries.call(collection),
    ]);
    const valuesByKey = new Map(entries);
    for (const [key, value] of previousEntries) if (!isObject(key)) this.namedPairs.push([value, valuesByKey.get(key)]);
    const previousValuesByKey = new Map(previousEntries);
    const [previousKeys, keys] = [previousValuesByKey, valuesByKey].map((map) => [...map.keys()].filter(isObject));
    for (const [previousIndex, index] of matchElements(
      previousKeys,
      keys,
      this.signatureValues,
      this.unmatchedValues,
    )) {
      const [previousKey, key] = [previousKeys[previousIndex], keys[index]];
      this.indexedPairs.push([previousKey, key], [previousValuesByKey.get(previousKey), valuesByKey.get(key)]);
    }
  }
}
