import { ByteWriter } from './byte-writer.js';
import { BINARY_TYPES, describeValue, ERROR_TYPES, MAX_DEPTH, Tag } from './format.js';

const { INT32, FLOAT64, OBJECT, ARRAY, HOLE, SMALL_INTEGER } = Tag;
const MAX_CACHED_KEY_BLOCK_BYTES = 512;
const MAX_CACHED_FIRST_KEYS = 1024;
const MAX_BLOCKS_PER_FIRST_KEY = 8;
const { getPrototypeOf } = Object;

/** @type {Map<string, {keys: string[], fragment: import('./byte-writer.js').Fragment}[]>} */
const keyBlocksByFirstKey = new Map();

/** A value that has no encoding. It collects its path while the stack unwinds. */
export class InvalidValue {
  path = '';

  /** @param {string} problem */
  constructor(problem) {
    this.problem = problem;
  }
}

/** @type {(error: unknown, segment: string) => unknown} */
export function prependPath(error, segment) {
  if (error instanceof InvalidValue) error.path = segment + error.path;
  return error;
}

/** @type {(error: unknown, subject: string) => unknown} */
export function convertError(error, subject) {
  // The frames of a deep recursion have displaced those of the handler.
  if (error instanceof RangeError) return new RangeError(error.message);
  return error instanceof InvalidValue
    ? new TypeError(`cannot encode ${subject}${error.path}: ${error.problem}`)
    : error;
}

/** Encodes bodies and params: their enumerable properties, with aliases only where a tree cannot hold the value. */
export class Encoder {
  /** @type {Map<object, number> | null} The positions of the objects that are written, or null for a tree. */
  positions = null;
  start = 0;
  limitName = 'maxMessageBytes';

  /** @param {number} maxBytes @param {number} maxDepth @param {ByteWriter} output */
  constructor(maxBytes, maxDepth, output = new ByteWriter()) {
    this.maxBytes = maxBytes;
    this.maxDepth = Math.min(maxDepth, MAX_DEPTH);
    this.output = output;
  }

  /** Returns the encoding of `value`. Error messages call it `subject`. @param {string} subject @param {unknown} value */
  encode(subject, value) {
    this.output.reset();
    this.appendValue(subject, value);
    return this.output.bytes.slice(0, this.output.position);
  }

  /** Throws a TypeError for an invalid value, and a RangeError for a limit. @param {string} subject @param {unknown} value */
  appendValue(subject, value) {
    this.start = this.output.position;
    try {
      this.writeRoot(subject, value, null);
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
      this.output.position = this.start;
      this.writeRoot(subject, value, new Map());
    }
  }

  /** @param {string} subject @param {unknown} value @param {Map<object, number> | null} positions */
  writeRoot(subject, value, positions) {
    this.positions = positions;
    try {
      this.writeValue(value, 0);
      this.checkSize(0);
    } catch (error) {
      throw convertError(error, subject);
    } finally {
      this.positions = null;
    }
  }

  /** @param {number} additionalBytes */
  checkSize(additionalBytes) {
    const byteCount = this.output.position - this.start + additionalBytes;
    if (byteCount > this.maxBytes) {
      throw new RangeError(`value has at least ${byteCount} bytes; ${this.limitName} is ${this.maxBytes}`);
    }
  }

  /** @param {number} depth @param {number} entryCount */
  checkContainer(depth, entryCount) {
    if (depth > this.maxDepth) {
      throw new RangeError(`value has a nesting depth of at least ${depth}; maxNestingDepth is ${this.maxDepth}`);
    }
    this.checkSize(entryCount);
  }

  /** @param {any} value @param {number} depth */
  writeValue(value, depth) {
    const { output } = this;
    if (typeof value === 'number') {
      if ((value | 0) !== value || Object.is(value, -0)) {
        output.writeByte(FLOAT64);
        output.writeFloat(value);
      } else if ((value & ~127) === 0) output.writeByte(SMALL_INTEGER | value);
      else {
        output.writeByte(INT32);
        output.writeInt(value);
      }
    } else if (typeof value === 'string') {
      this.checkSize(value.length);
      output.writeString(value);
    } else if (typeof value === 'boolean') output.writeByte(value ? Tag.TRUE : Tag.FALSE);
    else if (value === null || value === undefined) output.writeByte(value === null ? Tag.NULL : Tag.UNDEFINED);
    else if (typeof value === 'bigint') this.writeBigInt(value);
    else if (typeof value === 'symbol') throw new InvalidValue(`it is ${describeValue(value)}`);
    else this.writeObject(value, depth + 1);
  }

  /** @param {bigint} value */
  writeBigInt(value) {
    const magnitude = (value < 0n ? ~value : value).toString(16);
    const byteCount = (magnitude.length + (magnitude[0] < '8' ? 1 : 2)) >> 1;
    this.checkSize(byteCount);
    const digits = BigInt.asUintN(8 * byteCount, value)
      .toString(16)
      .padStart(2 * byteCount, '0');
    this.output.writeHeader(Tag.BIGINT, byteCount);
    for (let index = 0; index < digits.length; index += 2) {
      this.output.writeByte(Number.parseInt(digits.slice(index, index + 2), 16));
    }
  }

  /** @param {any} object @param {number} depth */
  writeObject(object, depth) {
    if (this.positions !== null) {
      const position = this.positions.get(object);
      if (position !== undefined) return this.writeReference(position);
      this.positions.set(object, this.output.position);
    }
    this.writeContent(object, getPrototypeOf(object), depth);
  }

  /** @param {number} position */
  writeReference(position) {
    this.output.writeHeader(Tag.REFERENCE, this.output.position - position);
  }

  /** @param {any} object @param {object | null} prototype @param {number} depth */
  writeContent(object, prototype, depth) {
    if (prototype === Object.prototype || (prototype === null && typeof object === 'object')) {
      this.output.writeByte(prototype === null ? Tag.NULL_PROTOTYPE_OBJECT : OBJECT);
      this.writeProperties(object, Object.keys(object), depth);
    } else if (prototype === Array.prototype && Array.isArray(object)) this.writeArray(object, depth);
    else if (prototype === Uint8Array.prototype) this.writeBinary(object, Uint8Array, depth);
    else if (prototype === Map.prototype) this.writeEntries(Tag.MAP, object, depth);
    else if (prototype === Set.prototype) this.writeEntries(Tag.SET, object, depth);
    else if (prototype === Date.prototype) {
      this.output.writeByte(Tag.DATE);
      this.output.writeFloat(Date.prototype.getTime.call(object));
    } else if (object instanceof Error) this.writeError(object, depth);
    else {
      const type = BINARY_TYPES.find((candidate) => candidate.prototype === prototype);
      if (type === undefined) throw new InvalidValue(`it is ${describeValue(object)}`);
      this.writeBinary(object, type, depth);
    }
  }

  /** @param {any} object @param {string[]} keys @param {number} depth */
  writeProperties(object, keys, depth) {
    this.checkContainer(depth, keys.length);
    this.writeKeyBlock(keys);
    let index = 0;
    try {
      for (; index < keys.length; index++) this.writeProperty(object, keys[index], depth);
    } catch (error) {
      throw prependPath(error, `.${keys[index]}`);
    }
  }

  /** @param {any} object @param {string} key @param {number} depth */
  writeProperty(object, key, depth) {
    this.writeValue(object[key], depth);
  }

  /** @param {string[]} keys */
  writeKeyBlock(keys) {
    const { output } = this;
    const blocks = keyBlocksByFirstKey.get(keys[0]) ?? [];
    for (const block of blocks) {
      let isMatch = block.keys.length === keys.length;
      for (let index = 1; isMatch && index < keys.length; index++) isMatch = block.keys[index] === keys[index];
      if (isMatch) return output.writeFragment(block.fragment);
    }
    const start = output.position;
    for (const key of keys) this.writeValue(key, 0);
    const byteCount = output.position - start;
    output.position = start;
    output.writeVarInt(byteCount);
    for (const key of keys) output.writeString(key);
    if (byteCount <= MAX_CACHED_KEY_BLOCK_BYTES && blocks.length < MAX_BLOCKS_PER_FIRST_KEY) {
      if (keyBlocksByFirstKey.size === MAX_CACHED_FIRST_KEYS) keyBlocksByFirstKey.clear();
      keyBlocksByFirstKey.set(keys[0], [...blocks, { keys, fragment: output.copyFragment(start) }]);
    }
  }

  /** @param {unknown[]} array @param {number} depth */
  writeArray(array, depth) {
    const { length } = array;
    this.checkContainer(depth, length);
    this.output.writeHeader(ARRAY, length);
    for (let index = 0; index < length; index++) this.writeElement(array, index, depth);
  }

  /** @param {unknown[]} array @param {number} index @param {number} depth */
  writeElement(array, index, depth) {
    const element = array[index];
    try {
      if (element === undefined && !(index in array)) this.output.writeByte(HOLE);
      else this.writeValue(element, depth);
    } catch (error) {
      throw prependPath(error, `[${index}]`);
    }
  }

  /** @param {number} tag @param {any} collection @param {number} depth */
  writeEntries(tag, collection, depth) {
    // A subclass may override the members.
    const prototype = /** @type {any} */ (tag === Tag.MAP ? Map.prototype : Set.prototype);
    let remainingCount = Reflect.get(prototype, 'size', collection);
    this.checkContainer(depth, remainingCount);
    this.output.writeHeader(tag, remainingCount);
    prototype.forEach.call(collection, (/** @type {unknown} */ value, /** @type {unknown} */ key) => {
      this.writeEntry(tag, key, value, depth);
      remainingCount--;
    });
    if (remainingCount !== 0) throw new InvalidValue('a getter changed it while it was encoded');
  }

  /** @param {number} tag @param {unknown} key @param {unknown} value @param {number} depth */
  writeEntry(tag, key, value, depth) {
    try {
      this.writeValue(key, depth);
      if (tag !== Tag.SET) this.writeValue(value, depth);
    } catch (error) {
      throw prependPath(error, tag === Tag.SET || tag === Tag.MAP ? `[${describeValue(key)}]` : `.${key}`);
    }
  }

  /** @param {any} object @param {any} type @param {number} depth */
  writeBinary(object, type, depth) {
    const { output } = this;
    const { byteLength } = object;
    this.checkSize(byteLength);
    if (type === Uint8Array) output.writeByte(Tag.BYTES);
    else output.writeHeader(Tag.TYPED_ARRAY, BINARY_TYPES.indexOf(type));
    output.writeVarInt(byteLength);
    if (byteLength === 0) return;
    output.writeRaw(
      type === Uint8Array ? object : new Uint8Array(object.buffer ?? object, object.byteOffset, byteLength),
    );
  }

  /** @param {Error} error @param {number} depth */
  writeError(error, depth) {
    const typeName = (ERROR_TYPES.findLast((type) => error instanceof type) ?? Error).name;
    const keys = this.listErrorKeys(error, typeName);
    let hiddenKeyMask = 0;
    keys.slice(0, 31).forEach((key, index) => {
      if (!Object.prototype.propertyIsEnumerable.call(error, key)) hiddenKeyMask |= 1 << index;
    });
    this.output.writeByte(Tag.ERROR);
    this.output.writeString(typeName);
    this.output.writeVarInt(hiddenKeyMask);
    this.writeProperties(error, keys, depth);
  }

  /** The receiver lacks the error's class, so an inherited name is included. @param {Error} error @param {string} typeName */
  listErrorKeys(error, typeName) {
    const keys = Object.getOwnPropertyNames(error);
    return error.name === typeName || keys.includes('name') ? keys : [...keys, 'name'];
  }
}
