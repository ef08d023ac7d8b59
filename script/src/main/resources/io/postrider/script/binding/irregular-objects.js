// Records the objects whose properties a commit must inspect one by one. That is too slow for all objects, and listing the
// keys of a typed array creates a string for each element.
import { replaceMembers } from './collections.js';
import { isObject } from './format.js';

/** @type {WeakSet<object>} The objects with explicitly defined properties, and the typed arrays with named ones. */
export const irregularObjects = new WeakSet();

/** @param {unknown} value */
function markIrregular(value) {
  if (isObject(value)) irregularObjects.add(value);
}

/** @type {(owner: any, name: string, selectObject: (receiver: unknown, values: unknown[], result: unknown) => unknown) => void} */
function observeCalls(owner, name, selectObject) {
  const method = owner[name];
  replaceMembers(owner, {
    [name](/** @type {unknown[]} */ ...values) {
      let result;
      try {
        result = method.apply(this, values);
        return result;
      } finally {
        markIrregular(selectObject(this, values, result));
      }
    },
  });
}

export function trackIrregularObjects() {
  for (const [owner, name] of /** @type {const} */ ([
    [Object, 'defineProperty'],
    [Object, 'defineProperties'],
    [Reflect, 'defineProperty'],
    [Error, 'captureStackTrace'],
  ])) {
    observeCalls(owner, name, (_, values) => values[0]);
  }
  for (const name of ['__defineGetter__', '__defineSetter__'])
    observeCalls(Object.prototype, name, (receiver) => receiver);
  observeCalls(Object, 'create', (_, values, result) => values[1] && result);
  // Only the assignment of a new named property searches a typed array's prototypes to their end.
  const observer = new Proxy(
    {},
    {
      set(target, key, value, receiver) {
        markIrregular(receiver);
        return Reflect.set(target, key, value, receiver);
      },
    },
  );
  Object.setPrototypeOf(Object.getPrototypeOf(Uint8Array.prototype), observer);
}
