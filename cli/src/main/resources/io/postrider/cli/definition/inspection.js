// What DefinitionPrinter.java and its helpers cannot read through the polyglot API.
(() => {
  const { getOwnPropertyDescriptor, getPrototypeOf } = Object;
  /** @type {(value: unknown) => boolean} */
  const isObject = (value) => Object(value) === value;
  const TypedArray = getPrototypeOf(Uint8Array);
  const TYPES = new Map([Object, Array, Map, Set, Date, RegExp].map((type) => [type.prototype, type.name]));

  /** @param {any} value @returns {string} */
  function getType(value) {
    if (typeof value !== 'object' || value === null) return ['function', 'symbol'].includes(typeof value) ? typeof value : 'primitive';
    const prototype = getPrototypeOf(value);
    if (prototype === null) return value[Symbol.toStringTag] === 'Module' ? 'namespace' : 'Object';
    if (prototype !== Object.prototype && Object.hasOwn(value, 'constructor')) return 'instance'; // The prototype of a subclass
    return TYPES.get(prototype) ?? (getPrototypeOf(prototype) === TypedArray.prototype ? 'TypedArray' : 'instance');
  }

  /** @param {any} object @returns {[string, unknown][]} Each member, with an expression in which `$` is `object`. */
  function listMembers(object, listKeys = Object.keys) {
    const members = [];
    for (const key of ArrayBuffer.isView(object) ? [] : listKeys(object)) {
      const descriptor = getOwnPropertyDescriptor(object, key);
      if ('value' in descriptor) members.push([`$[${JSON.stringify(key)}]`, descriptor.value]);
    }
    if (typeof object === 'function') members.push(['$.prototype', object.prototype]);
    for (const method of { Map: ['keys', 'values'], Set: ['keys'] }[getType(object)] ?? []) {
      for (const [index, member] of [...object[method]()].entries()) members.push([`[...$.${method}()][${index}]`, member]);
    }
    return members;
  }

  /** @type {(outer: string, inner: string) => string} */
  const nestExpression = (outer, inner) => outer.replace('$', () => inner);

  /** @param {unknown} value @returns {boolean} Whether a literal can hold all of it. */
  function isData(value, ancestors = []) {
    const type = getType(value);
    if (['function', 'symbol', 'namespace', 'instance'].includes(type) || ancestors.includes(value)) return false;
    if (type === 'primitive') return true;
    const members = listMembers(value);
    if (type === 'Object' && members.length !== Reflect.ownKeys(value).length) return false;
    return members.every(([, member]) => isData(member, [...ancestors, value]));
  }

  /** StateTracker.java adds the method. @param {any} object @returns {unknown} */
  function readPrivateFields(object) {
    try {
      return '__readPrivate' in object ? object.__readPrivate() : undefined;
    } catch {} // A prototype or a subclass has the method, but not the fields.
  }

  /** @param {any} live @param {any} shipped @returns {string | null} An expression for a member that differs. */
  function findDifference(live, shipped, visited = new Set([globalThis])) {
    if (Object.is(live, shipped) || visited.has(live) || typeof live === 'symbol') return null;
    if (!isObject(live) || !isObject(shipped)) return '$';
    visited.add(live);
    const type = getType(live);
    if (type === 'namespace') return null;
    if (type === 'Date' || type === 'TypedArray') return String(live.valueOf()) === String(shipped.valueOf()) ? null : '$';
    const [liveMembers, shippedMembers] = [new Map(listMembers(live)), new Map(listMembers(shipped))];
    for (const expression of new Set([...liveMembers.keys(), ...shippedMembers.keys()])) {
      const difference = findDifference(liveMembers.get(expression), shippedMembers.get(expression), visited);
      if (difference !== null) return nestExpression(difference, expression);
    }
    const fields = readPrivateFields(live);
    return fields !== undefined && findDifference(fields, readPrivateFields(shipped), visited) !== null ? '$' : null;
  }

  return {
    getType,
    getPrototypeOf,
    isData,
    findDifference,
    listKeys: Object.keys,
    getSourceText: (value) => Function.prototype.toString.call(value),
    isAccessor: (object, key) => !('value' in getOwnPropertyDescriptor(object, key)),
    isSynchronous: (value) => getPrototypeOf(value) === Function.prototype,
    hasElement: (array, index) => index in array,
    getProperty: (object, key) => object[key],
    listElements: (iterable) => [...iterable],

    formatPrimitive(value) {
      if (typeof value === 'string') return JSON.stringify(value).replaceAll('\u2028', '\\u2028').replaceAll('\u2029', '\\u2029');
      return Object.is(value, -0) ? '-0' : `${String(value)}${typeof value === 'bigint' ? 'n' : ''}`;
    },

    describeValue(value) {
      if (typeof value === 'function') return 'a function';
      return isObject(value) ? `an instance of ${getPrototypeOf(value)?.constructor?.name || 'Object'}` : String(value).slice(0, 80);
    },

    /** Returns a table from each object below some roots to the id of its root and an expression. @param {boolean} isBuiltIn */
    createIndex(isBuiltIn) {
      // What a script assigns to a built-in object is enumerable, and does not exist on nodes.
      const listBuiltInKeys = (object) => Object.getOwnPropertyNames(object).filter((key) => !getOwnPropertyDescriptor(object, key).enumerable);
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
            for (const [expression, member] of listMembers(object, isBuiltIn ? listBuiltInKeys : Object.keys)) {
              if (isObject(member)) addObject(member, rootId, nestExpression(expression, path));
            }
          }
          pending.length = 0;
        },
      };
    },
  };
})();
