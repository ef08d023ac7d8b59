import { isObject } from './format.js';
import { builtInObjects, opaqueObjects } from './intrinsics.js';

/** @type {(object: any) => unknown[]} Returns the keys and values that a briefcase would store, without calling a getter. */
export function listContent(object) {
  if (typeof object === 'function' || opaqueObjects.has(object) || Object.hasOwn(object, 'constructor')) return [];
  if (object instanceof RegExp) return [];
  if (ArrayBuffer.isView(object)) return [object.buffer];
  if (object instanceof ArrayBuffer) return [new Uint8Array(object).join()];
  const content = Object.keys(object).flatMap((key) => [key, Object.getOwnPropertyDescriptor(object, key)?.value]);
  if (Array.isArray(object)) content.push(object.length);
  else if (object instanceof Date) content.push(Date.prototype.getTime.call(object));
  else if (object instanceof Map) Map.prototype.forEach.call(object, (value, key) => content.push(key, value));
  else if (object instanceof Set) Set.prototype.forEach.call(object, (element) => content.push(element));
  return content;
}

/** @type {(object: object) => [string, unknown][]} */
const listProperties = (object) =>
  Object.keys(object).map((key) => [key, Object.getOwnPropertyDescriptor(object, key)?.value]);

/** @type {(object: object) => any} */
const copyShallowly = (object) =>
  Array.isArray(object)
    ? object.slice()
    : Object.create(Object.getPrototypeOf(object), Object.getOwnPropertyDescriptors(object));

/** @type {(object: object) => boolean} Whether it is an instance that is configured with code, such as a locale of moment. */
function isCacheOwner(object) {
  const prototype = Object.getPrototypeOf(object);
  if (
    prototype === null ||
    builtInObjects.has(prototype) ||
    Symbol.iterator in object ||
    object instanceof Date ||
    object instanceof Error
  )
    return false;
  return listContent(object).some(isCode);
}

/** @type {(value: unknown) => boolean} */
const isCode = (value) => typeof value === 'function' || value instanceof RegExp;

/** The properties in which moment caches month names and formats. Strings under any other name are data. */
const STRING_CACHE_NAME = /(cache|formats?|parse)$/i;

/** @type {(value: unknown) => value is object} */
const isRecord = (value) => isObject(value) && Object.getPrototypeOf(value) === Object.prototype;

/** @type {(key: string, value: unknown) => boolean} */
function isCacheProperty(key, value) {
  if (!Array.isArray(value) && !isRecord(value)) return isCode(value);
  return listProperties(value).every(([, member]) =>
    STRING_CACHE_NAME.test(key) ? typeof member === 'string' || isObject(member) : isCode(member),
  );
}

/** @type {(object: object) => boolean} Whether it is an instance or record with an accessor or a hidden property, such as a schema of zod. */
const hasLazyMembers = (object) =>
  typeof object !== 'function' &&
  !opaqueObjects.has(object) &&
  Object.getPrototypeOf(object) !== null &&
  !Object.hasOwn(object, 'constructor') &&
  ![Array, ArrayBuffer, Date, Error, Map, RegExp, Set, WeakMap, WeakSet].some((type) => object instanceof type) &&
  !ArrayBuffer.isView(object) &&
  Object.values(Object.getOwnPropertyDescriptors(object)).some(
    ({ enumerable, get }) => !enumerable || get !== undefined,
  );

/** The content that the mutable objects of a bundle have between runs. */
export class PackageSnapshot {
  /** @type {Map<object, {all: object[], exposed: Set<object>}>} The mutable objects that are part of each constant. */
  mutablePartsByConstant = new Map();
  /** @type {Map<object, {loaded: object, isCacheEntry: (key: string, value: unknown) => boolean}>} Filling these is not a change. */
  caches = new Map();
  /** @type {Map<object, object[]>} The caches in the `_` properties of each instance. */
  cacheMembers = new Map();
  /** @type {Set<object>} The instances that keep code in `_` properties or have `_cached` or `_def`, and their members. They are caches for any holder. */
  permanentCaches = new Set();

  /** @param {object[]} mutableObjects */
  constructor(mutableObjects) {
    this.contents = new Map(mutableObjects.map((object) => [object, listContent(object)]));
    this.lazyObjects = new Set(mutableObjects.filter(hasLazyMembers));
    for (const object of this.lazyObjects) {
      // No copy could hold such an object, so its lazy members must not count as a change.
      this.addCache(object, (key, value) => typeof value === 'function' || key in Object.getPrototypeOf(object));
      for (const [, member] of listProperties(object)) {
        if (!isRecord(member) || !this.contents.has(member) || this.lazyObjects.has(member)) continue;
        // A lazy schema of zod 4 keeps the result of this function.
        if (typeof Object.getOwnPropertyDescriptor(member, 'getter')?.value !== 'function') continue;
        this.addCache(member, (key) => key === '_cachedInner');
        this.permanentCaches.add(member);
      }
    }
    for (const owner of mutableObjects.filter((object) => isCacheOwner(object) && !this.caches.has(object))) {
      // An enum of zod 3 keeps its values in a Set.
      const isSchema = Object.hasOwn(owner, '_def');
      this.addCache(
        owner,
        (key, value) => key.startsWith('_') && (isCacheProperty(key, value) || (isSchema && key === '_cache')),
      );
      /** @type {object[]} */
      const members = [];
      this.cacheMembers.set(owner, members);
      for (const [key, member] of listProperties(owner)) {
        if (!key.startsWith('_') || !isObject(member) || !this.contents.has(member) || this.caches.has(member))
          continue;
        members.push(member);
        if (Array.isArray(member)) this.addCache(member, (_, value) => value instanceof RegExp);
        else if (isRecord(member))
          this.addCache(
            member,
            (_, value) => isCode(value) || (typeof value === 'string' && STRING_CACHE_NAME.test(key)),
          );
      }
      if (
        isSchema ||
        listProperties(owner).some(([key, member]) => (key.startsWith('_') && isCode(member)) || key === '_cached')
      )
        for (const cache of [owner, ...members]) this.permanentCaches.add(cache);
    }
  }

  /** @param {object} object @param {(key: string, value: unknown) => boolean} isCacheEntry */
  addCache(object, isCacheEntry) {
    this.caches.set(object, { loaded: copyShallowly(object), isCacheEntry });
  }

  /** Returns `object`, or a copy without the cache entries that the run has added. @param {object} object */
  omitCacheEntries(object) {
    const cache = this.caches.get(object);
    if (cache === undefined) return object;
    const copy = copyShallowly(object);
    for (const [key, descriptor] of Object.entries(
      Array.isArray(object) ? {} : Object.getOwnPropertyDescriptors(cache.loaded),
    )) {
      // A lazy getter has replaced itself by its value.
      if (descriptor.get !== undefined) Reflect.defineProperty(copy, key, descriptor);
    }
    for (const [key, value] of listProperties(object)) {
      if (!Object.hasOwn(cache.loaded, key) && cache.isCacheEntry(key, value)) Reflect.deleteProperty(copy, key);
      else if (key === '_cached' && Reflect.get(cache.loaded, key) === null) copy[key] = null; // A schema of zod 3 fills it.
    }
    if (Array.isArray(cache.loaded))
      while (copy.length > cache.loaded.length && !(copy.length - 1 in copy)) copy.length--;
    return copy;
  }

  /** @param {Iterable<object>} objects @param {(object: object) => boolean} omitsCacheEntries */
  hasChangedObject(objects = this.contents.keys(), omitsCacheEntries = () => false) {
    for (const object of objects) {
      const expected = this.contents.get(object) ?? [];
      const actual = listContent(omitsCacheEntries(object) ? this.omitCacheEntries(object) : object);
      if (actual.length !== expected.length || actual.some((value, index) => !Object.is(value, expected[index])))
        return true;
    }
    return false;
  }

  /**
   * The additions to an instance that the briefcase holds itself are its data. They are a cache only if `isPrivate`, or another `_`
   * property leads to the instance, as `_locale` does in a moment.
   * @param {object} constant @param {boolean} isPrivate
   */
  hasChangedPart(constant, isPrivate) {
    let parts = this.mutablePartsByConstant.get(constant);
    if (parts === undefined) {
      parts = { all: this.listParts(constant, true), exposed: new Set(this.listParts(constant, false)) };
      for (const owner of [...parts.exposed].filter((part) => this.cacheMembers.has(part)))
        for (const member of this.cacheMembers.get(owner) ?? []) parts.exposed.add(member);
      this.mutablePartsByConstant.set(constant, parts);
    }
    const { all, exposed } = parts;
    return this.hasChangedObject(
      all,
      (part) => isPrivate || !exposed.has(part) || this.lazyObjects.has(part) || this.permanentCaches.has(part),
    );
  }

  /** Returns the mutable objects below `constant`. @param {object} constant @param {boolean} includesPrivate */
  listParts(constant, includesPrivate) {
    const objects = new Set([constant]);
    for (const object of objects) {
      const content = this.contents.get(object) ?? listContent(object);
      for (const [index, member] of content.entries()) {
        const key = content[index - 1];
        if (isObject(member) && (includesPrivate || typeof key !== 'string' || !key.startsWith('_')))
          objects.add(member);
      }
    }
    return [...objects].filter((object) => this.contents.has(object));
  }
}
