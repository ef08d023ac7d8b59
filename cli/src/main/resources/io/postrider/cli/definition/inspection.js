// What DefinitionPrinter.java and its helpers cannot read through the polyglot API.
(() => {
  const { getOwnPropertyDescriptor, getPrototypeOf } = Object;
  /** @type {(value: unknown) => boolean} */
  const isObject = (value) => Object(value) === value;
  /** @type {(value: unknown) => boolean} */
  const hasReadTraps = (value) => __postriderReferences.hasReadTraps(value);
  const TypedArray = getPrototypeOf(Uint8Array);
  const TYPES = new Map([Object, Array, Map, Set, Date, RegExp, ArrayBuffer].map((type) => [type.prototype, type.name]));

  /** @param {any} value @returns {string} */
  function getType(value) {
    if (typeof value !== 'object' || value === null) return ['function', 'symbol'].includes(typeof value) ? typeof value : 'primitive';
    const prototype = getPrototypeOf(value);
    if (prototype === null) return value[Symbol.toStringTag] === 'Module' ? 'namespace' : 'Object';
    if (prototype !== Object.prototype && Object.hasOwn(value, 'constructor')) return 'instance'; // The prototype of a subclass
    return TYPES.get(prototype) ?? (getPrototypeOf(prototype) === TypedArray.prototype ? 'TypedArray' : 'instance');
  }

  /** Returns an expression, which for a unique symbol creates another symbol. @param {string | symbol} key */
  function formatKey(key) {
    if (typeof key === 'string') return JSON.stringify(key);
    if (Symbol[key.description?.slice('Symbol.'.length)] === key) return key.description;
    return `Symbol${Symbol.keyFor(key) === undefined ? '' : '.for'}(${JSON.stringify(key.description)})`;
  }

  /** @param {any} object @returns {[string, unknown][]} Each member, with an expression in which `$` is `object`. */
  function listMembers(object, listKeys = Object.keys) {
    const members = [];
    for (const key of ArrayBuffer.isView(object) ? [] : listKeys(object)) {
      const descriptor = getOwnPropertyDescriptor(object, key);
      if ('value' in descriptor) members.push([`$[${formatKey(key)}]`, descriptor.value]);
    }
    if (ArrayBuffer.isView(object)) members.push(['$.buffer', object.buffer]);
    if (typeof object === 'function') members.push(['$.prototype', object.prototype]);
    for (const method of { Map: ['keys', 'values'], Set: ['keys'] }[getType(object)] ?? []) {
      for (const [index, member] of [...object[method]()].entries()) members.push([`[...$.${method}()][${index}]`, member]);
    }
    return members;
  }

  /** @type {(outer: string, inner: string) => string} */
  const nestExpression = (outer, inner) => outer.replace('$', () => inner);

  /** @param {unknown} value @returns {boolean} Whether a literal can hold all of it. */
  function isData(value, ancestors = [], dataObjects = new Set()) {
    const type = getType(value);
    if (['function', 'symbol', 'namespace', 'instance'].includes(type) || ancestors.includes(value)) return false;
    // The owner of a proxy is copied, and refers to the proxy in its module.
    if (hasReadTraps(value)) return ancestors.length > 0;
    if (type === 'primitive' || dataObjects.has(value)) return true;
    const members = listMembers(value);
    if (type === 'Object' && members.length !== Reflect.ownKeys(value).length) return false;
    if (!members.every(([, member]) => isData(member, [...ancestors, value], dataObjects))) return false;
    dataObjects.add(value);
    return true;
  }

  /** Returns the keys that a literal of `object` omits. @param {any} object */
  function listExtraKeys(object) {
    const type = getType(object);
    const keys = ['primitive', 'symbol', 'function', 'namespace'].includes(type) ? [] : Reflect.ownKeys(object);
    if (type === 'Array') return keys.slice(keys.indexOf('length') + 1);
    if (type === 'TypedArray') return keys.slice(object.length);
    if (type !== 'Object' && type !== 'instance') return keys.filter((key) => type !== 'RegExp' || key !== 'lastIndex');
    return keys.filter((key) => typeof key === 'symbol' || !getOwnPropertyDescriptor(object, key).enumerable);
  }

  /** Returns the text of each primitive and date below the variables of a bundle, by its path. @param {any} bundle */
  function collectPrimitives({ modules }) {
    const pending = modules.flatMap(({ fileName, namespace, variables }) =>
      Object.entries({ ...namespace, ...variables }).map(([name, value]) => [name, value, fileName]),
    );
    const texts = new Map();
    const visited = new Set();
    for (const [path, value, fileName] of pending) {
      const type = getType(value);
      if (type === 'primitive' || type === 'Date' || type === 'TypedArray') texts.set(`${path} in ${fileName}`, String(value?.valueOf()));
      else if (isObject(value) && !visited.has(value)) {
        visited.add(value);
        for (const [expression, member] of listMembers(value)) pending.push([nestExpression(expression, path), member, fileName]);
      }
    }
    return texts;
  }

  /** @param {Record<string, () => unknown>} getters @param {string} name */
  function readVariable(getters, name) {
    try {
      return getters[name]();
    } catch {} // Loading left the variable's scope before its declaration.
  }

  /** Returns the functions and accessors below `root`, and adds its objects to `visited`. @param {unknown} root @param {Set<unknown>} visited */
  function listFunctions(root, visited) {
    const functions = [];
    const pending = [root];
    for (const value of pending) {
      if (!isObject(value) || visited.has(value) || value === globalThis || ArrayBuffer.isView(value)) continue;
      visited.add(value);
      if (getType(value) === 'namespace') continue;
      if (typeof value === 'function') functions.push(value);
      pending.push(getPrototypeOf(value));
      for (const { value: member, get, set } of Object.values(Object.getOwnPropertyDescriptors(value))) pending.push(member, get, set);
      if (['Map', 'Set'].includes(getType(value))) for (const entry of value.entries()) pending.push(...entry);
    }
    return functions;
  }

  /** Returns a view of the global object without the records that packages have added, in which zod keeps its settings. */
  function createGlobalView() {
    const names = Object.keys(globalThis).filter((name) => getType(globalThis[name]) === 'Object');
    return Object.create(globalThis, Object.fromEntries(names.map((name) => [name, { value: undefined, writable: true }])));
  }

  return {
    createGlobalView,
    readVariable,
    listScopeGetters: ({ modules, scopes }, index) => scopes.filter(({ module }) => module === modules[index]).map(({ getters }) => getters),
    listFunctions,
    areEqualPrimitives: (first, second) => !isObject(first) && Object.is(first, second),
    createSet: () => new Set(),
    getType,
    getPrototypeOf,
    isData,
    hasReadTraps,
    listMembers,
    listExtraKeys,
    nestExpression,
    formatKey,
    collectPrimitives,
    isEnumerable: (object, key) => getOwnPropertyDescriptor(object, key).enumerable,
    listKeys: Object.keys,
    getSourceText: (value) => Function.prototype.toString.call(value),
    isAccessor: (object, key) => !('value' in getOwnPropertyDescriptor(object, key)),
    isSynchronous: (value) => getPrototypeOf(value) === Function.prototype,
    hasElement: (array, index) => index in array,
    getProperty: (object, key) => object[key],
    listBytes: (buffer) => [...new Uint8Array(buffer)],
    listElements: (iterable) => [...iterable],

    formatPrimitive(value) {
      if (typeof value === 'string') return JSON.stringify(value).replaceAll('\u2028', '\\u2028').replaceAll('\u2029', '\\u2029');
      return Object.is(value, -0) ? '-0' : `${String(value)}${typeof value === 'bigint' ? 'n' : ''}`;
    },

    describeValue(value) {
      if (typeof value === 'function') return 'a function';
      return isObject(value) ? `an instance of ${getPrototypeOf(value)?.constructor?.name || 'Object'}` : String(value).slice(0, 80);
    },

    /** Returns a table from each object below some roots to the id of its root and an expression. @param {'enumerable' | 'hidden' | 'all'} keyFilter */
    createIndex(keyFilter) {
      const listHiddenKeys = (object) => Object.getOwnPropertyNames(object).filter((key) => !getOwnPropertyDescriptor(object, key).enumerable);
      const listKeys = { enumerable: Object.keys, hidden: listHiddenKeys, all: Object.getOwnPropertyNames }[keyFilter];
      const paths = new Map();
      const pending = [];
      function addObject(object, rootId, expression) {
        if (!isObject(object) || paths.has(object)) return;
        paths.set(object, [rootId, expression]);
        if (object !== globalThis && getType(object) !== 'namespace') pending.push(object);
      }
      return {
        addRoot: (object, rootId) => addObject(object, rootId, '$'),
        findPath: (object) => paths.get(object),
        addMembers() {
          for (const object of pending) {
            const [rootId, path] = paths.get(object);
            for (const [expression, member] of listMembers(object, listKeys)) {
              if (isObject(member)) addObject(member, rootId, nestExpression(expression, path));
            }
          }
          pending.length = 0;
        },
      };
    },
  };
})();
