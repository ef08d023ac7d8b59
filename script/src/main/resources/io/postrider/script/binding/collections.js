// Replaces the methods of Map and Set, for two reasons: Object.freeze does not protect their content, and a paged Map or
// Set is an empty instance whose entries are in a PagedTable.

/** @import { PagedTable } from './paged-table.js' */

const { isExtensible } = Object;

/** @type {MapConstructor} A Map with the engine's own methods, for the binding itself. */
export const NativeMap = /** @type {any} */ (class extends Map {});
const { constructor: _, ...nativeMembers } = Object.getOwnPropertyDescriptors(Map.prototype);
Object.defineProperties(NativeMap.prototype, /** @type {any} */ (nativeMembers));

/** Its constructor returns the argument, so a subclass adds its private fields to that object. */
const ExistingObject = /** @type {new (object: object) => object} */ (
  /** @type {unknown} */ (
    function (/** @type {object} */ object) {
      return object;
    }
  )
);

class TableField extends ExistingObject {
  #table;

  /** @param {object} collection @param {PagedTable} table */
  constructor(collection, table) {
    super(collection);
    this.#table = table;
  }

  /** @param {object} collection */
  static findTable(collection) {
    return #table in collection ? collection.#table : undefined;
  }
}

const { findTable } = TableField;

/** @type {(collection: object, table: PagedTable) => object} */
export const attachTable = (collection, table) => new TableField(collection, table);

/** @type {(object: object, method: string, type: Function) => void} */
export function checkMutable(object, method, type) {
  if (!isExtensible(object)) {
    throw new TypeError(`cannot call ${method} on a frozen ${type.name}: params and constants are read-only`);
  }
}

/** @type {(prototype: object, members: Record<PropertyKey, any> & ThisType<any>) => void} */
export function replaceMembers(prototype, members) {
  for (const key of Reflect.ownKeys(members)) {
    Object.defineProperty(prototype, key, { ...Object.getOwnPropertyDescriptor(members, key), enumerable: false });
  }
}

/** @type {(type: any) => Function} Precedes the replacement of the getter. */
const findSizeGetter = (type) => /** @type {Function} */ (Object.getOwnPropertyDescriptor(type.prototype, 'size')?.get);

/** @type {(type: any, defaultIterator: string) => void} */
function replaceCommonMembers(type, defaultIterator) {
  const { prototype } = type;
  const { delete: deleteEntry, clear, forEach } = prototype;
  const getSize = findSizeGetter(type);
  replaceMembers(prototype, {
    get size() {
      return findTable(this)?.size ?? getSize.call(this);
    },
    delete(/** @type {unknown} */ key) {
      checkMutable(this, 'delete', type);
      return findTable(this)?.delete(key) ?? deleteEntry.call(this, key);
    },
    clear() {
      checkMutable(this, 'clear', type);
      findTable(this)?.clear();
      clear.call(this);
    },
    forEach(/** @type {Function} */ callback, /** @type {unknown} */ receiver = undefined) {
      forEach.call(this, callback, receiver);
      for (const [key, value] of findTable(this)?.createIterator('entries') ?? [])
        callback.call(receiver, value, key, this);
    },
  });
  for (const kind of /** @type {const} */ (['keys', 'values', 'entries'])) {
    const createIterator = prototype[kind];
    replaceMembers(prototype, {
      [kind]() {
        return findTable(this)?.createIterator(kind) ?? createIterator.call(this);
      },
    });
  }
  replaceMembers(prototype, { [Symbol.iterator]: prototype[defaultIterator] });
}

export function replaceCollectionMethods() {
  // The frequent methods have call sites of their own, which stay monomorphic.
  const { get, set, has: hasKey } = Map.prototype;
  // V8 calls its runtime to find that a private field is absent, so a collection with entries of its own is not asked.
  const getMapSize = findSizeGetter(Map);
  const getSetSize = findSizeGetter(Set);
  replaceMembers(Map.prototype, {
    get(/** @type {unknown} */ key) {
      const table = getMapSize.call(this) > 0 ? undefined : findTable(this);
      return table === undefined ? get.call(this, key) : table.get(key);
    },
    has(/** @type {unknown} */ key) {
      return getMapSize.call(this) > 0 ? hasKey.call(this, key) : (findTable(this)?.has(key) ?? false);
    },
    set(/** @type {unknown} */ key, /** @type {unknown} */ value) {
      checkMutable(this, 'set', Map);
      const table = getMapSize.call(this) > 0 ? undefined : findTable(this);
      if (table === undefined) set.call(this, key, value);
      else table.set(key, value);
      return this;
    },
  });
  const { add, has: hasElement } = Set.prototype;
  replaceMembers(Set.prototype, {
    has(/** @type {unknown} */ element) {
      return getSetSize.call(this) > 0 ? hasElement.call(this, element) : (findTable(this)?.has(element) ?? false);
    },
    add(/** @type {unknown} */ element) {
      checkMutable(this, 'add', Set);
      const table = getSetSize.call(this) > 0 ? undefined : findTable(this);
      if (table === undefined) add.call(this, element);
      else table.set(element, element === 0 ? 0 : element);
      return this;
    },
  });
  for (const name of [
    'union',
    'intersection',
    'difference',
    'symmetricDifference',
    'isSubsetOf',
    'isSupersetOf',
    'isDisjointFrom',
  ]) {
    const method = Reflect.get(Set.prototype, name);
    replaceMembers(Set.prototype, {
      [name](/** @type {unknown} */ other) {
        const table = findTable(this);
        return method.call(table === undefined ? this : new Set(table.createIterator('values')), other);
      },
    });
  }
  for (const name of ['getOrInsert', 'getOrInsertComputed']) Reflect.deleteProperty(Map.prototype, name);
  replaceCommonMembers(Map, 'entries');
  replaceCommonMembers(Set, 'values');
}
