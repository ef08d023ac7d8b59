// Removes the globals that handlers must not use, and makes all other built-in objects immutable.
import { hidePools } from './byte-pool.js';
import { replaceClock } from './clock.js';
import { cloneValue } from './clone.js';
import { recordBoundValues } from './closures.js';
import { checkMutable, replaceCollectionMethods, replaceMembers } from './collections.js';
import { InvalidValue } from './encoder.js';
import { defineValue, describeValue, ERROR_TYPES, hasTypedElements, isObject } from './format.js';
import { trackIrregularObjects } from './irregular-objects.js';
import { replaceLocaleFunctions } from './locales.js';
import { observePackageState } from './package-state.js';
import { TextDecoder, TextEncoder } from './text-encoding.js';
import { replaceUnicodeFunctions } from './unicode.js';

/** The file name of a definition in stack traces. */
export const DEFINITION_FILE = 'definition';
const MAX_FRAME_COUNT = 10;

/** None of these holds state, schedules jobs or reaches the host. */
const GLOBAL_NAMES =
  `globalThis undefined NaN Infinity Object Function Array String Number Boolean Symbol BigInt Date RegExp
Map Set WeakMap WeakSet Iterator Math JSON Reflect Proxy Error AggregateError EvalError RangeError ReferenceError
SyntaxError TypeError URIError ArrayBuffer DataView Int8Array Uint8Array Uint8ClampedArray Int16Array Uint16Array
Int32Array Uint32Array Float16Array Float32Array Float64Array BigInt64Array BigUint64Array isFinite isNaN parseFloat
parseInt decodeURI decodeURIComponent encodeURI encodeURIComponent escape unescape`.split(/\s/);

/** @type {WeakMap<object, string>} Descriptions of the objects that look like data but cannot be stored. */
export const opaqueObjects = new WeakMap();

/** @type {Set<any>} The immutable objects that all handlers share. A computed property name can put any in a briefcase. */
export const builtInObjects = new Set();

/** @type {Set<unknown>} The prototypes of the built-in objects whose content has no copy. */
const UNCLONEABLE_PROTOTYPES = new Set(
  [RegExp, WeakMap, WeakSet, Iterator, Boolean, Number, String, Symbol, BigInt, TextDecoder, TextEncoder].map(
    (type) => type.prototype,
  ),
);

/** Returns whether `cloneValue` can copy all that `object` holds. @param {object} object */
export function isCloneable(object) {
  if (typeof object === 'function' || opaqueObjects.has(object)) return false;
  for (let base = Object.getPrototypeOf(object); base !== null; base = Object.getPrototypeOf(base))
    if (UNCLONEABLE_PROTOTYPES.has(base)) return false;
  return true;
}

/** @param {object} object @returns {'copy'} */
function requireCloneable(object) {
  if (!isCloneable(object)) throw new InvalidValue(`it is ${opaqueObjects.get(object) ?? describeValue(object)}`);
  return 'copy';
}

/** @type {(value: unknown) => unknown} */
function structuredClone(value) {
  return cloneValue(value, { classify: requireCloneable, keepsClasses: false });
}

/** @type {(error: Error, frames: any[]) => string} Omits the frames of the binding. */
function prepareStackTrace(error, frames) {
  const lines = frames
    .filter((frame) => frame.getScriptNameOrSourceURL() === DEFINITION_FILE)
    .slice(0, MAX_FRAME_COUNT)
    .map((frame) => `    at ${frame.getFunctionName() ?? ''} (${DEFINITION_FILE}:${frame.getLineNumber()})`);
  return [Error.prototype.toString.call(error), ...lines].join('\n');
}

/** Returns a Proxy constructor that records its results, because nothing else distinguishes a proxy from its target. */
function createProxyConstructor() {
  const { revocable } = Proxy;
  replaceMembers(Proxy, {
    revocable(/** @type {object} */ target, /** @type {object} */ traps) {
      const result = revocable(target, traps);
      opaqueObjects.set(result.proxy, 'a Proxy');
      return result;
    },
  });
  return new Proxy(Proxy, {
    construct(type, [target, traps]) {
      const proxy = new type(target, traps);
      opaqueObjects.set(proxy, 'a Proxy');
      return proxy;
    },
  });
}

/** V8 seals a typed array before it throws, contrary to the standard, and no reload could restore that. @param {'seal' | 'freeze'} name */
function refuseTypedArrays(name) {
  const method = /** @type {(object: object) => object} */ (Object[name]);
  replaceMembers(Object, {
    [name](/** @type {object} */ object) {
      if (!hasTypedElements(object)) return method(object);
      Object.preventExtensions(object);
      throw new TypeError(`Cannot ${name} array buffer views with elements`);
    },
  });
}

/** The result would be a wrapper object, which no briefcase can store and no scan of the source text can foresee. */
function refusePrimitiveTargets() {
  const { assign } = Object;
  replaceMembers(Object, {
    assign(/** @type {object} */ target, /** @type {unknown[]} */ ...sources) {
      if (isObject(target)) return assign(target, ...sources);
      throw new TypeError(`the target of Object.assign is ${describeValue(target)}; expected an object`);
    },
  });
}

/** Replaces the constructor of `sample`, which would compile source text. @param {Function} sample */
function disableCompilation(sample) {
  const prototype = Object.getPrototypeOf(sample);
  function refuseCompilation() {
    throw new EvalError('handlers cannot compile source text');
  }
  Object.defineProperties(refuseCompilation, {
    name: { value: prototype.constructor.name },
    prototype: { value: prototype },
  });
  Object.defineProperty(prototype, 'constructor', { value: refuseCompilation });
}

/**
 * An assignment fails if it would shadow a read-only inherited property. An accessor lets it succeed.
 * @type {(prototype: any, keys: string[]) => unknown[]} Returns the values of the properties.
 */
function allowShadowing(prototype, keys) {
  return keys
    .filter((key) => Object.getOwnPropertyDescriptor(prototype, key)?.writable)
    .map((key) => {
      const value = prototype[key];
      Object.defineProperty(prototype, key, {
        get: () => value,
        set(newValue) {
          defineValue(this, key, newValue);
        },
      });
      return value;
    });
}

/**
 * V8 leaves its fast paths for all arrays if Object.prototype or Array.prototype is frozen, or if one of their properties
 * is made read-only in place. Three properties cannot be replaced either, so they stay writable; see `checkIntrinsics`.
 * @param {object} object
 */
function makeImmutable(object) {
  if (object === Array.prototype) {
    for (const key of Reflect.ownKeys(object)) {
      const { value, writable } = Object.getOwnPropertyDescriptor(object, key) ?? {};
      if (!writable || key === 'constructor' || key === 'length' || key === Symbol.iterator) continue;
      Reflect.deleteProperty(object, key);
      Object.defineProperty(object, key, { value });
    }
  }
  if (object === Array.prototype || object === Object.prototype) Object.seal(object);
  else Object.freeze(object);
}

/**
 * Reverts the writable properties of Array.prototype, and returns whether one had changed. It must not iterate. If code has also made
 * the property read-only, it throws, and the session then discards the isolate.
 */
export function restoreIntrinsics() {
  const { prototype } = Array;
  if (prototype.constructor === Array && prototype[Symbol.iterator] === prototype.values && prototype.length === 0)
    return false;
  prototype.constructor = Array;
  prototype[Symbol.iterator] = prototype.values;
  prototype.length = 0;
  return true;
}

/** Must follow user code, before the binding or a state guard iterates. */
export function checkIntrinsics() {
  if (restoreIntrinsics()) throw new TypeError('Array.prototype is read-only');
}

export function restrictGlobals() {
  const functionSamples = [() => {}, function* () {}, async () => {}, async function* () {}];
  for (const name of Object.getOwnPropertyNames(globalThis)) {
    if (!GLOBAL_NAMES.includes(name)) Reflect.deleteProperty(globalThis, name);
  }
  // These hold the last match of any group.
  for (const [name, { get }] of Object.entries(Object.getOwnPropertyDescriptors(RegExp))) {
    function refuseLastMatch() {
      throw new TypeError(`handlers cannot read RegExp.${name}; use the result of exec or match`);
    }
    if (get !== undefined) Object.defineProperty(RegExp, name, { get: refuseLastMatch, set: undefined });
  }
  Reflect.deleteProperty(Array, 'fromAsync');
  Reflect.deleteProperty(RegExp.prototype, 'compile');
  for (const name of ['transferToImmutable', 'sliceToImmutable']) Reflect.deleteProperty(ArrayBuffer.prototype, name);
  functionSamples.forEach(disableCompilation);
  replaceMembers(globalThis, {
    Function: Function.prototype.constructor,
    Proxy: createProxyConstructor(),
    TextEncoder,
    TextDecoder,
    structuredClone,
  });
  replaceMembers(Error, { prepareStackTrace, stackTraceLimit: 2 * MAX_FRAME_COUNT });
  replaceCollectionMethods();
  hidePools();
  refuseTypedArrays('seal');
  refuseTypedArrays('freeze');
  refusePrimitiveTargets();
  replaceClock();
  recordBoundValues();
  replaceUnicodeFunctions();
  replaceLocaleFunctions();
  const formatFunction = Function.prototype.toString;
  replaceMembers(Function.prototype, {
    toString() {
      return formatFunction.call(this).replace(/__trace\(\d+\);/g, '');
    },
  });
  for (const name of Object.getOwnPropertyNames(Date.prototype).filter((key) => key.startsWith('set'))) {
    const mutator = Reflect.get(Date.prototype, name);
    replaceMembers(Date.prototype, {
      [name](/** @type {unknown[]} */ ...values) {
        checkMutable(this, name, Date);
        return mutator.apply(this, values);
      },
    });
  }
  // No property of the global object leads to the prototypes of these iterators.
  const iterators = [
    [].values(),
    ''[Symbol.iterator](),
    ''.matchAll(/a/g),
    new Map().values(),
    new Set().values(),
    [].values().drop(0),
    Iterator.from(/** @type {any} */ ({ next() {} })),
  ];
  trackIrregularObjects();
  observePackageState();
  const roots = [
    globalThis,
    functionSamples,
    iterators,
    allowShadowing(Object.prototype, Object.getOwnPropertyNames(Object.prototype)),
    allowShadowing(Function.prototype, ['constructor', 'toString', 'bind']),
    allowShadowing(Array.prototype, ['toString']),
    ERROR_TYPES.map((type) => allowShadowing(type.prototype, ['constructor', 'name', 'message', 'toString'])),
  ];
  const objects = builtInObjects.add(roots);
  for (const object of objects) {
    if (!isObject(object)) continue;
    makeImmutable(object);
    objects.add(Object.getPrototypeOf(object));
    for (const key of Reflect.ownKeys(object)) {
      const { value, get, set } = /** @type {any} */ (Object.getOwnPropertyDescriptor(object, key));
      if (isObject(value)) objects.add(value);
      else if (get !== undefined) objects.add(get).add(set);
    }
  }
}
