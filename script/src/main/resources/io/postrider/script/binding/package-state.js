// Finds the changes to the objects of a bundle that its state-guard.js neither sees nor can undo.
import { replaceMembers } from './collections.js';

/** @import { Code } from './definitions.js' */

/** @type {WeakMap<object, Code>} The objects of bundles that are not read-only. */
export const codesByMutableObject = new WeakMap();

/** @type {WeakMap<object, Code>} The prototypes of packages that state-guard.js has sealed, so that it need not compare them. */
const codesBySealedPrototype = new WeakMap();

/** @type {Code | null} The code whose state-guard.js is running. */
let guardedCode = null;

/** Leaves the prototypes of packages extensible if a run of `code` has tried to extend one. @template T @param {Code} code @param {() => T} callGuard */
export function interceptSealing(code, callGuard) {
  guardedCode = code;
  const result = callGuard();
  endInterception();
  return result;
}

/** Must follow a guard that threw or was terminated. */
export function endInterception() {
  guardedCode = null;
}

function observeSealedPrototypes() {
  const { seal, defineProperty } = Object;
  replaceMembers(Object, {
    seal(/** @type {any} */ object) {
      if (guardedCode === null || typeof object === 'function' || !Object.isExtensible(object)) return seal(object);
      if (guardedCode.extendsPrototypes) return object;
      codesBySealedPrototype.set(object, guardedCode);
      return seal(object);
    },
    defineProperty(/** @type {any} */ object, /** @type {PropertyKey} */ key, /** @type {any} */ descriptor) {
      const code = codesBySealedPrototype.get(object);
      if (code !== undefined && !code.extendsPrototypes && !Object.hasOwn(object, key)) {
        code.extendsPrototypes = true;
        code.hasLastingChange = true;
        code.mustRepeatRun = true;
      }
      return defineProperty(object, key, descriptor);
    },
  });
}

/** @type {(() => void)[]} */
const undoLog = [];

/** Must follow every run, also one that failed. */
export function restoreWeakCollections() {
  for (; undoLog.length > 0; undoLog.pop()) undoLog[undoLog.length - 1]();
}

/** @param {any} prototype @param {string} writeName */
function observeWeakCollections(prototype, writeName) {
  const { has, get, delete: deleteEntry, [writeName]: writeEntry } = prototype;
  for (const mutate of [writeEntry, deleteEntry]) {
    replaceMembers(prototype, {
      [mutate.name](/** @type {unknown} */ key, /** @type {unknown} */ value) {
        if (codesByMutableObject.has(this)) {
          const [undo, oldValue] = [has.call(this, key) ? writeEntry : deleteEntry, get?.call(this, key)];
          undoLog.push(() => undo.call(this, key, oldValue));
        }
        return mutate.call(this, key, value);
      },
    });
  }
}

/** @type {(owner: any, name: string, isLasting: (object: any, ...values: any[]) => boolean) => void} */
function observeLastingChanges(owner, name, isLasting) {
  const method = owner[name];
  replaceMembers(owner, {
    [name](/** @type {any} */ object, /** @type {unknown[]} */ ...values) {
      const code = codesByMutableObject.get(object);
      if (code !== undefined && isLasting(object, ...values)) code.hasLastingChange = true;
      return method(object, ...values);
    },
  });
}

/** @type {(object: object, key: PropertyKey, descriptor: any) => boolean} */
function changesAttributes(object, key, descriptor) {
  const current = /** @type {any} */ (Object.getOwnPropertyDescriptor(object, key));
  return current === undefined
    ? !descriptor.configurable
    : ['configurable', 'enumerable', 'writable', 'set'].some(
        (name) => name in descriptor && descriptor[name] !== current[name],
      );
}

export function observePackageState() {
  observeWeakCollections(WeakMap.prototype, 'set');
  observeWeakCollections(WeakSet.prototype, 'add');
  observeSealedPrototypes();
  observeLastingChanges(Object, 'freeze', (object) => !Object.isFrozen(object));
  observeLastingChanges(Object, 'seal', (object) => !Object.isSealed(object));
  observeLastingChanges(Object, 'defineProperties', (object, descriptors) =>
    Reflect.ownKeys(descriptors).some((key) => changesAttributes(object, key, descriptors[key])),
  );
  for (const owner of [Object, Reflect]) {
    observeLastingChanges(owner, 'preventExtensions', Object.isExtensible);
    observeLastingChanges(owner, 'defineProperty', changesAttributes);
  }
}
