// Copies object graphs, for structuredClone and for a constant that becomes a whole briefcase.
import { isPooled } from './byte-pool.js';
import { NativeMap } from './collections.js';
import { convertError, InvalidValue, prependPath } from './encoder.js';
import { BINARY_TYPES, defineValue, describeValue, ERROR_TYPES, isObject } from './format.js';

/** @typedef {{classify: (object: object) => 'copy' | 'share', keepsClasses: boolean}} CloneRules `classify` may throw InvalidValue. */

/** @type {(view: any, type: any, name: string) => any} A subclass may override the getter. */
const readViewProperty = (view, type, name) => Reflect.get(type.prototype, name, view);

/** @type {(root: unknown, rules: CloneRules) => unknown} */
export function cloneValue(root, { classify, keepsClasses }) {
  /** @type {Map<object, any>} */
  const copies = new NativeMap();

  /** @param {any} view @param {any} type */
  function copyView(view, type) {
    if (type === Uint8Array && isPooled(view)) return new Uint8Array(view);
    const [buffer, byteOffset, byteLength] = ['buffer', 'byteOffset', 'byteLength'].map((name) =>
      readViewProperty(view, type, name),
    );
    return new type(copyValue(buffer), byteOffset, byteLength / (type.BYTES_PER_ELEMENT ?? 1));
  }

  /** Returns an object of the same built-in type, without members. @param {any} object @returns {any} */
  function createCopy(object) {
    if (Object.getPrototypeOf(object) === Object.prototype) return {};
    if (Array.isArray(object)) return [];
    if (object instanceof Map) return new Map();
    if (object instanceof Set) return new Set();
    if (object instanceof Date) return new Date(Date.prototype.getTime.call(object));
    if (object instanceof ArrayBuffer) return new Uint8Array(new Uint8Array(object)).buffer;
    const viewType = BINARY_TYPES.find((type) => object instanceof type);
    if (viewType !== undefined) return copyView(object, viewType);
    const errorType = ERROR_TYPES.findLast((type) => object instanceof type);
    if (errorType === undefined) return Object.getPrototypeOf(object) === null ? Object.create(null) : {};
    const error = Object.setPrototypeOf(new Error(), errorType.prototype);
    delete error.stack;
    return error;
  }

  /** @param {any} object @param {any} copy */
  function copyProperties(object, copy) {
    const isError = copy instanceof Error;
    const keys = isError ? Object.getOwnPropertyNames(object) : ArrayBuffer.isView(copy) ? [] : Object.keys(object);
    if (isError && !keepsClasses && object.name !== copy.name && !keys.includes('name')) keys.push('name');
    for (const key of keys) {
      try {
        const value = copyValue(object[key]);
        if (isError || key === '__proto__')
          defineValue(copy, key, value, Object.prototype.propertyIsEnumerable.call(object, key));
        else copy[key] = value;
      } catch (error) {
        throw prependPath(error, `.${key}`);
      }
    }
  }

  /** @param {any} value @returns {any} */
  function copyValue(value) {
    if (typeof value === 'symbol' && !keepsClasses) throw new InvalidValue(`it is ${describeValue(value)}`);
    if (!isObject(value) || classify(value) === 'share') return value;
    if (copies.has(value)) return copies.get(value);
    const copy = createCopy(value);
    copies.set(value, copy);
    if (copy instanceof Map)
      Map.prototype.forEach.call(value, (entry, key) => copy.set(copyValue(key), copyValue(entry)));
    if (copy instanceof Set) Set.prototype.forEach.call(value, (element) => copy.add(copyValue(element)));
    copyProperties(value, copy);
    if (Array.isArray(copy)) copy.length = /** @type {unknown[]} */ (value).length;
    return keepsClasses ? Object.setPrototypeOf(copy, Object.getPrototypeOf(value)) : copy;
  }

  try {
    return copyValue(root);
  } catch (error) {
    throw convertError(error, 'value');
  }
}
