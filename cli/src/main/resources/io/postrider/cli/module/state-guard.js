// The second part of every bundle: makes each run start from the state in which loading left the modules. The user's
// modules become read-only. Packages keep caches and flags, so their changes are undone after each run.
/** @param {any} bundle The result of bundle-loader.js. @param {string[]} entryPointNames */
(bundle, entryPointNames) => {
  const { defineProperty, getOwnPropertyDescriptor, getPrototypeOf, ownKeys } = Reflect;
  const isObject = (value) => Object(value) === value;
  const readVariable = (getter) => {
    try {
      return getter();
    } catch {} // Loading left its scope before its declaration.
  };
  const listEntries = (collection) => [...(collection instanceof Map ? Map : Set).prototype.entries.call(collection)];
  /** Unlike `instanceof`, is false for the prototype of a subclass. */
  const isInstance = (object, type, method = 'has') =>
    object instanceof type && readVariable(() => type.prototype[method].call(object)) !== undefined;
  const countValues = (object) => Object.values(object).length;

  /** Counting the elements of a typed array is much cheaper than listing them, and once is enough. */
  const keysByView = new Map();

  /** Omits the indexes of an array or typed array. */
  function listNamedKeys(object) {
    if (ArrayBuffer.isView(object)) {
      if (!keysByView.has(object)) keysByView.set(object, countValues(object) === object.length ? [] : ownKeys(object).slice(object.length));
      return keysByView.get(object);
    }
    const keys = ownKeys(object);
    return Array.isArray(object) ? keys.slice(keys.indexOf('length') + 1) : keys;
  }

  /** @type {Map<object, {module: any, name: string} | null>} The variable that leads to each object; null if built in. */
  const owners = new Map();
  const prototypes = new Set();
  function collectObjects(roots, owner) {
    for (const object of roots) {
      if (!isObject(object) || owners.has(object)) continue;
      owners.set(object, owner);
      roots.push(getPrototypeOf(object));
      prototypes.add(roots.at(-1));
      if (ArrayBuffer.isView(object)) roots.push(object.buffer);
      for (const key of Array.isArray(object) ? ownKeys(object) : listNamedKeys(object)) {
        const { value, get, set } = getOwnPropertyDescriptor(object, key) ?? {};
        roots.push(value, get, set);
        if (key === 'prototype') prototypes.add(value);
      }
      if (isInstance(object, Map) || isInstance(object, Set)) for (const entry of listEntries(object)) roots.push(...entry);
    }
  }

  const hiddenBuiltins = [function* () {}, async () => {}, async function* () {}, [].values(), new Map().values(), new Set().values()];
  collectObjects([globalThis, ''[Symbol.iterator](), ...hiddenBuiltins], null);
  const scriptOwner = { module: bundle.modules.at(-1), name: 'globalThis' };
  owners.set(bundle.global, scriptOwner);
  for (const isPackage of [true, false]) {
    for (const { module, getters } of bundle.scopes.filter((scope) => scope.module.isPackage === isPackage)) {
      for (const name of ownKeys(getters)) collectObjects([readVariable(getters[name])], { module, name });
    }
    for (const module of bundle.modules.filter((candidate) => candidate.isPackage === isPackage)) {
      for (const name of ownKeys(module.namespace)) collectObjects([readVariable(() => module.namespace[name])], { module, name });
      collectObjects([Object.freeze(module.namespace), module.error], { module, name: 'exports' });
    }
  }
  collectObjects([bundle.console, ...ownKeys(bundle.global).map((key) => bundle.global[key])], scriptOwner);
  for (const [object, owner] of owners) {
    if (isInstance(object, WeakMap)) for (const key of owners.keys()) collectObjects([WeakMap.prototype.get.call(object, key)], owner);
  }

  /** @type {{owner: any, restore: () => boolean}[]} Each `restore` returns whether it found a change. */
  const watchers = [];

  function watchValue(owner, read, write) {
    const expected = readVariable(read);
    if (readVariable(() => [read()]) === undefined) return;
    const restore = () => {
      if (Object.is(read(), expected)) return false;
      write(expected);
      return true;
    };
    watchers.push({ owner, restore });
  }

  function restoreHoles(array, expected) {
    for (let index = 0; index < expected.length; index++) if (!(index in expected)) delete array[index];
  }

  function watchElements(owner, elements) {
    const expected = ArrayBuffer.isView(elements) ? elements.slice() : [].concat(elements);
    const restore = () => {
      let hasChanged = elements.length !== expected.length;
      if (hasChanged) elements.length = expected.length;
      for (let index = 0; index < expected.length; index++) {
        if (Object.is(elements[index], expected[index])) continue;
        elements[index] = expected[index];
        hasChanged = true;
      }
      if (hasChanged && Array.isArray(elements)) restoreHoles(elements, expected);
      return hasChanged;
    };
    watchers.push({ owner, restore });
  }

  function watchEntries(owner, collection) {
    const expected = listEntries(collection);
    const { clear, set, add } = (collection instanceof Map ? Map : Set).prototype;
    const isExpected = ([key, value], index) => Object.is(key, expected[index][0]) && Object.is(value, expected[index][1]);
    const restore = () => {
      const entries = listEntries(collection);
      if (entries.length === expected.length && entries.every(isExpected)) return false;
      clear.call(collection);
      for (const entry of expected) (set ?? add).apply(collection, entry);
      return true;
    };
    watchers.push({ owner, restore });
  }

  /** A weak collection cannot be listed, so its mutators record how to undo them. */
  function watchWeakEntries(owner, collection) {
    const methods = (collection instanceof WeakMap ? WeakMap : WeakSet).prototype;
    const writeName = 'set' in methods ? 'set' : 'add';
    const undoLog = [];
    for (const name of [writeName, 'delete']) {
      const mutate = collection[name];
      const value = (key, entry) => {
        undoLog.push([methods.has.call(collection, key) ? writeName : 'delete', key, methods.get?.call(collection, key)]);
        return mutate.call(collection, key, entry);
      };
      defineProperty(collection, name, { value });
    }
    const restore = () => {
      if (undoLog.length === 0) return false;
      for (const [name, key, entry] of undoLog.splice(0).reverse()) methods[name].call(collection, key, entry);
      return true;
    };
    watchers.push({ owner, restore });
  }

  /** Returns false if nothing can change. The methods of classes and functions become read-only, which saves most comparisons. */
  function watchProperties(owner, object) {
    const isFunction = typeof object === 'function';
    const keys = listNamedKeys(object);
    if (isFunction || prototypes.has(object)) Object.seal(object);
    const watched = [];
    for (const key of keys) {
      const descriptor = getOwnPropertyDescriptor(object, key);
      const isMethod = typeof descriptor.value === 'function' && (isFunction || (key === 'constructor' && keys.length === 1));
      if (isMethod || (isFunction && key === 'prototype')) defineProperty(object, key, { writable: false, configurable: false });
      else if (descriptor.writable || descriptor.configurable) watched.push({ key, descriptor, isData: 'value' in descriptor });
    }
    const isExtensible = Object.isExtensible(object);
    const isUnchanged = ({ key, descriptor, isData }) =>
      isData ? Object.is(object[key], descriptor.value) : getOwnPropertyDescriptor(object, key)?.get === descriptor.get;
    const prototype = getPrototypeOf(object);
    const valueCount = Array.isArray(object) ? countValues(object) : null;
    function hasSameKeys() {
      if (valueCount !== null) return countValues(object) === valueCount;
      const currentKeys = ownKeys(object);
      return currentKeys.length === keys.length && currentKeys.every((key, index) => key === keys[index]);
    }
    const restore = () => {
      if (watched.every(isUnchanged) && (!isExtensible || (hasSameKeys() && getPrototypeOf(object) === prototype))) return false;
      Reflect.setPrototypeOf(object, prototype);
      if (Object.isExtensible(object)) for (const key of listNamedKeys(object)) Reflect.deleteProperty(object, key);
      for (const { key, descriptor } of watched) defineProperty(object, key, descriptor);
      return true;
    };
    return (isExtensible || watched.length > 0) && watchers.push({ owner, restore }) > 0;
  }

  /** An assignment fails if it would shadow a read-only inherited property. An accessor lets it succeed. */
  function allowShadowing(prototype) {
    for (const key of ownKeys(prototype)) {
      const { value, writable } = getOwnPropertyDescriptor(prototype, key);
      if (!writable || key === 'constructor') continue;
      defineProperty(prototype, key, {
        get: () => value,
        set(newValue) {
          Object.defineProperty(this, key, { value: newValue, writable: true, enumerable: true, configurable: true });
        },
      });
    }
  }

  /** The position of an iterator cannot be restored. Packages create some only to find their prototypes. */
  function disableIterator({ module, name }, iterator) {
    function refuseIterator() {
      throw new TypeError(`'${name}' in ${module.fileName} holds an iterator, which is state outside the briefcase`);
    }
    if (!module.isPackage) refuseIterator();
    for (const method of ['next', 'return', 'throw']) defineProperty(iterator, method, { value: refuseIterator });
  }

  /** Returns whether the engine must make `object` read-only. */
  function protectObject(object, owner) {
    if (prototypes.has(object) && typeof object !== 'function') allowShadowing(object);
    else if (object instanceof Iterator) disableIterator(owner, object);
    else if (object instanceof Error) watchValue(owner, () => object.stack, (stack) => Reflect.set(object, 'stack', stack));
    else if (object instanceof ArrayBuffer && object.resizable) watchValue(owner, () => object.byteLength, (length) => object.resize(length));
    if (ArrayBuffer.isView(object)) Object.preventExtensions(object);
    else if (object instanceof ArrayBuffer) watchElements(owner, object.byteLength % 4 === 0 ? new Int32Array(object) : new Uint8Array(object));
    else if (isInstance(object, WeakMap) || isInstance(object, WeakSet)) watchWeakEntries(owner, object);
    else if (object instanceof RegExp && Object.hasOwn(object, 'lastIndex')) {
      if (!object.global && !object.sticky) return true;
      watchValue(null, () => object.lastIndex, (index) => Reflect.set(object, 'lastIndex', index));
      Object.preventExtensions(object);
    } else if (!owner.module.isPackage || Object.isFrozen(object)) return true;
    else if (isInstance(object, Date, 'getTime')) watchValue(owner, () => object.getTime(), (timeMs) => object.setTime(timeMs));
    else if (isInstance(object, Map) || isInstance(object, Set)) watchEntries(owner, object);
    else if (Array.isArray(object)) watchElements(owner, object);
    else return !watchProperties(owner, object);
    watchProperties(owner, object);
    return false;
  }

  const constants = new Map();
  for (const [object, owner] of owners) if (owner !== null) constants.set(object, protectObject(object, owner));
  for (const { module, getters, setters } of bundle.scopes.splice(0)) {
    for (const name of ownKeys(setters)) watchValue({ module, name }, getters[name], setters[name]);
  }

  let isDirty = false;
  /** Returns a variable of the user's modules that has changed, if any. */
  function restoreState() {
    let changed;
    for (const { owner, restore } of watchers) if (restore() && owner?.module.isPackage === false) changed = owner;
    isDirty = false;
    return changed;
  }

  function callEntryPoint(entryPoint, first, second) {
    if (isDirty) restoreState(); // The previous run threw or was stopped.
    isDirty = true;
    bundle.failure = null;
    bundle.context = second ?? first;
    const result = entryPoint.call(bundle.definition, first, second);
    const changed = restoreState();
    if (changed) throw new TypeError(`the run changed '${changed.name}' in ${changed.module.fileName}; keep state in the briefcase`);
    if (bundle.failure !== null) throw bundle.failure;
    return result;
  }

  const guarded = { ...bundle.definition };
  for (const name of entryPointNames) {
    const entryPoint = bundle.definition[name];
    guarded[name] = (first, second) => callEntryPoint(entryPoint, first, second);
  }
  return Object.defineProperty(guarded, Symbol.for('postrider.constants'), { value: constants.set(guarded, true) });
}
