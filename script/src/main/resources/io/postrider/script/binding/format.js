// The constants of the value format. ValueTag.java documents them.

export const Tag = Object.freeze({
  NULL: 0,
  UNDEFINED: 1,
  FALSE: 2,
  TRUE: 3,
  INT32: 4,
  FLOAT64: 5,
  BIGINT: 6,
  LATIN1: 7,
  UTF16: 8,
  BYTES: 9,
  DATE: 10,
  ARRAY: 11,
  SET: 12,
  MAP: 13,
  OBJECT: 14,
  NULL_PROTOTYPE_OBJECT: 15,
  HOLE: 16,
  REFERENCE: 17,
  TYPED_ARRAY: 19,
  VIEW: 20,
  ERROR: 21,
  PAGE: 22,
  PAGE_REFERENCE: 23,
  ATTRIBUTE: 24,
  WITH_PROPERTIES: 25,
  SMALL_INTEGER: 128,
});

/** The first byte of an attribute. */
export const Attribute = Object.freeze({ INTEGRITY: 1, CONSTANT: 2, PROTOTYPE: 3 });

export const Integrity = Object.freeze({ EXTENSIBLE: 0, NON_EXTENSIBLE: 1, SEALED: 2, FROZEN: 3 });

export const MAX_DEPTH = 256;

/** @type {any[]} In the order of TypedArray.Type. */
export const BINARY_TYPES = [
  ArrayBuffer,
  DataView,
  Uint8Array,
  Int8Array,
  Uint8ClampedArray,
  Int16Array,
  Uint16Array,
  Int32Array,
  Uint32Array,
  Float16Array,
  Float32Array,
  Float64Array,
  BigInt64Array,
  BigUint64Array,
];

export const ERROR_TYPES = [
  Error,
  AggregateError,
  EvalError,
  RangeError,
  ReferenceError,
  SyntaxError,
  TypeError,
  URIError,
];

/** @type {(value: unknown) => value is object} */
export const isObject = (value) => (typeof value === 'object' && value !== null) || typeof value === 'function';

/** @type {(value: unknown) => boolean} Such an array cannot be sealed or frozen. */
export const hasTypedElements = (value) =>
  ArrayBuffer.isView(value) && !(value instanceof DataView) && value.byteLength > 0;

/** @type {(object: object, key: PropertyKey, value: unknown, enumerable?: boolean) => void} */
export function defineValue(object, key, value, enumerable = true) {
  Object.defineProperty(object, key, { value, enumerable, writable: true, configurable: true });
}

/** @type {(value: unknown) => string} Returns a short noun phrase for error messages. */
export function describeValue(value) {
  if (typeof value === 'function') return 'a function';
  if (isObject(value)) return `an instance of ${Object.getPrototypeOf(value)?.constructor?.name || 'Object'}`;
  const text = String(value);
  return text.length > 80 ? `${text.slice(0, 80)}...` : text;
}
