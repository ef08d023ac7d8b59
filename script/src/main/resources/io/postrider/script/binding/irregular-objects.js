// Records the objects whose properties a commit must inspect one by one. That is too slow for all objects.
import { replaceMembers } from './collections.js';
import { isObject } from './format.js';

/** @type {WeakSet<object>} The objects with explicitly defined properties. */
export const irregularObjects = new WeakSet();
let hasNewIrregularObject = false;

/** @param {unknown} value */
function markIrregular(value) {
  if (isObject(value)) irregularObjects.add(value);
  hasNewIrregularObject = true;
}

/** Returns false unless `object` is irregular, and true if it became so since the previous call. @param {object} object */
export function hasBecomeIrregular(object) {
  if (!hasNewIrregularObject) return false;
  hasNewIrregularObject = false;
  return irregularObjects.has(object);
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
}
