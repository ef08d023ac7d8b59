import { ByteReader, RangeCache, strings } from './byte-reader.js';
import { BINARY_TYPES, defineValue, ERROR_TYPES, MAX_DEPTH, Tag } from './format.js';

const { INT32, FLOAT64, LATIN1, OBJECT, ARRAY, BYTES, HOLE, SMALL_INTEGER } = Tag;
const MAX_CACHED_KEY_BLOCK_BYTES = 512;
const USES_BEFORE_COMPILATION = 32;
const createFunction = Function;

/** Ends the first pass over a value that has references. */
const REFERENCE_FOUND = Symbol('reference found');

/** @typedef {(decoder: Decoder, depth: number) => object} ValueReader */
/** @typedef {{keys: string[], useCount: number, read: ValueReader | null}} Shape */

/** @type {RangeCache<Shape>} */
const shapes = new RangeCache(9, MAX_CACHED_KEY_BLOCK_BYTES, (reader, start, length) => {
  const keys = [];
  for (reader.position = start; reader.position < start + length;) keys.push(reader.readString());
  if (reader.position !== start + length) throw new TypeError('key block is truncated');
  return { keys, useCount: 0, read: null };
});

/**
 * Prints the statements that read `value<index>`. V8 inlines only the first few calls of readValue, and boxes the others' numbers.
 * @param {boolean} isUsed @param {number} index @param {boolean} isElement
 */
const printRead = (isUsed, index, isElement) => `
  let value${index};
  tag = bytes[position];
  if (tag >= ${SMALL_INTEGER}) { value${index} = tag - ${SMALL_INTEGER}; position += 1; }
  else if (tag === ${INT32}) { value${index} = view.getInt32(position + 1, true); position += 5; }
  else if (tag === ${FLOAT64}) { value${index} = view.getFloat64(position + 1, true); position += 9; }
  else if (tag === ${LATIN1} && (length = bytes[position + 1]) < 128) {
    value${index} = ${isUsed ? 'strings.get(decoder, position + 2, length)' : '0'};
    position += 2 + length;
  } else {
    ${isElement ? `if (tag === ${HOLE}) return;` : ''}
    decoder.position = position;
    value${index} = decoder.${isUsed ? 'readValue' : 'skipUnreadValue'}(depth);
    position = decoder.position;
  }`;

/** Prints an object literal, or an array literal if `keys` is a length. @param {string[] | number} keys @param {string[]} values */
export function printLiteral(keys, values) {
  if (typeof keys === 'number') return `[${values}]`;
  const names = keys.map((key) => (key === '__proto__' ? '["__proto__"]' : JSON.stringify(key)));
  return `{${values.map((value, index) => `${names[index]}: ${value}`)}}`;
}

/**
 * A literal allocates its final layout at once. An unused value becomes 0, which lets V8 store an array of numbers without boxes.
 * `prologue` may advance `position`, or return. The reader of an array returns undefined if that has a hole.
 * @type {(keys: string[] | number, usage: boolean[], prologue?: string) => ValueReader}
 */
export const compileReader = (keys, usage, prologue = '') =>
  createFunction(
    'strings',
    `return function readValues(decoder, depth) {
      const { bytes, view } = decoder;
      let { position } = decoder, tag, length;
      ${prologue}
      ${usage.map((isUsed, index) => printRead(isUsed, index, typeof keys === 'number')).join('')}
      decoder.position = position;
      return ${printLiteral(
        keys,
        usage.map((isUsed, index) => (isUsed ? `value${index}` : '0')),
      )};
    }`,
  )(strings);

/** Decodes bodies and params. It skips attributes, and throws a TypeError or RangeError for invalid input. */
export class Decoder extends ByteReader {
  /** @type {Map<number, any> | null} Objects by position. References are rare, so only a second pass records them. */
  targets = null;

  /**
   * Decodes a range that is exactly one value.
   * @param {number} start @param {number} end @param {{readBody(decoder: Decoder): unknown} | null} bodyReader @returns {any}
   */
  decode(start, end, bodyReader = null) {
    this.position = start;
    this.limit = end;
    this.targets = null;
    let value;
    try {
      value = bodyReader === null ? this.readValue(0) : bodyReader.readBody(this);
    } catch (error) {
      // A closure would make each call allocate a context.
      value = this.repeatWithTargets(error, start, this.readValue.bind(this, 0));
    }
    if (this.position !== end) throw new TypeError(`value has ${this.position - start} bytes; expected ${end - start}`);
    return value;
  }

  /** Calls `read`, which reads any number of values. @template T @param {() => T} read */
  readWithReferences(read) {
    const start = this.position;
    try {
      return read();
    } catch (error) {
      return this.repeatWithTargets(error, start, read);
    }
  }

  /** @template T @param {unknown} error @param {number} start @param {() => T} read */
  repeatWithTargets(error, start, read) {
    if (error !== REFERENCE_FOUND) throw error;
    this.position = start;
    this.targets = new Map();
    const result = read();
    this.targets = null;
    return result;
  }

  /** @param {number} depth @returns {any} */
  readValue(depth) {
    const tag = this.bytes[this.position++];
    if (tag >= SMALL_INTEGER) return tag - SMALL_INTEGER;
    if (tag === INT32) return this.readInt();
    return tag === FLOAT64 ? this.readFloat() : this.readTaggedValue(tag, depth);
  }

  /** @param {number} tag @param {number} depth @returns {any} */
  readTaggedValue(tag, depth) {
    if (tag === LATIN1) return this.readLatin1();
    const start = this.position - 1;
    if (tag === OBJECT) return this.readObject(this.readShape(depth + 1), start, depth + 1);
    if (tag === ARRAY) return this.readArray(start, this.readCount(), depth + 1);
    return tag === BYTES ? this.addTarget(start, this.readUint8Array()) : this.readRareValue(tag, start, depth);
  }

  /** @param {number} tag @param {number} start @param {number} depth @returns {any} */
  readRareValue(tag, start, depth) {
    switch (tag) {
      case Tag.NULL:
        return null;
      case Tag.UNDEFINED:
      case HOLE:
        return undefined;
      case Tag.FALSE:
      case Tag.TRUE:
        return tag === Tag.TRUE;
      case Tag.UTF16:
        return this.readUtf16();
      case Tag.BIGINT:
        return this.readBigInt();
      case Tag.DATE:
        return this.addTarget(start, new Date(this.readFloat()));
      case Tag.SET:
        return this.readSet(this.addTarget(start, new Set()), depth + 1);
      case Tag.MAP:
        return this.readMap(this.addTarget(start, new Map()), depth + 1);
      case Tag.NULL_PROTOTYPE_OBJECT:
        return this.readProperties(
          this.addTarget(start, Object.create(null)),
          this.readShape(depth + 1).keys,
          depth + 1,
        );
      case Tag.TYPED_ARRAY:
        return this.addTarget(start, this.readTypedArray());
      case Tag.VIEW:
        return this.addTarget(start, this.readView(depth + 1));
      case Tag.ERROR:
        return this.readError(this.addTarget(start, new Error()), depth + 1);
      case Tag.REFERENCE:
        return this.readReference(start);
      case Tag.WITH_PROPERTIES:
        this.checkDepth(depth + 1);
        return this.readOwner(depth + 1);
      case Tag.ATTRIBUTE:
        return this.readWithAttribute(depth);
      default:
        throw new TypeError(`unknown value tag ${tag}`);
    }
  }

  /** @template T @param {number} start @param {T} object */
  addTarget(start, object) {
    if (this.targets !== null) this.targets.set(start, object);
    return object;
  }

  /** @param {number} depth */
  checkDepth(depth) {
    if (depth > MAX_DEPTH) throw new RangeError(`value has a nesting depth above ${MAX_DEPTH}`);
  }

  /** @param {number} depth */
  readShape(depth) {
    this.checkDepth(depth);
    const length = this.readCount();
    this.position += length;
    return shapes.get(this, this.position - length, length);
  }

  /** @param {Shape} shape @param {number} start @param {number} depth */
  readObject(shape, start, depth) {
    if (shape.read !== null && this.targets === null) return shape.read(this, depth);
    if (++shape.useCount === USES_BEFORE_COMPILATION)
      shape.read = compileReader(
        shape.keys,
        shape.keys.map(() => true),
      );
    return this.readProperties(this.addTarget(start, {}), shape.keys, depth);
  }

  /** @param {any} object @param {string[]} keys @param {number} depth */
  readProperties(object, keys, depth) {
    for (const key of keys) {
      if (key === '__proto__') defineValue(object, key, this.readValue(depth));
      else object[key] = this.readValue(depth);
    }
    return object;
  }

  /** Reads an object and its named properties. @param {number} depth */
  readOwner(depth) {
    return this.readNamedProperties(this.readValue(depth), depth);
  }

  /** @param {any} owner @param {number} depth */
  readNamedProperties(owner, depth) {
    const tag = this.readByte();
    if (tag !== OBJECT) throw new TypeError(`named properties have the tag ${tag}; expected an object`);
    return this.defineProperties(owner, this.readShape(depth + 1).keys, 0, depth + 1);
  }

  /** @template {object} T @param {T} object @param {string[]} keys @param {number} hiddenKeyMask @param {number} depth */
  defineProperties(object, keys, hiddenKeyMask, depth) {
    for (let index = 0; index < keys.length; index++) this.defineProperty(object, keys, index, hiddenKeyMask, depth);
    return object;
  }

  /** @param {object} object @param {string[]} keys @param {number} index @param {number} hiddenKeyMask @param {number} depth */
  defineProperty(object, keys, index, hiddenKeyMask, depth) {
    defineValue(object, keys[index], this.readValue(depth), index > 30 || ((hiddenKeyMask >> index) & 1) === 0);
  }

  /** @param {number} start @param {number} count @param {number} depth */
  readArray(start, count, depth) {
    if (count === 0 || !this.hasNumbers(count)) return this.readElements(this.addTarget(start, []), count, depth);
    this.checkDepth(depth);
    // V8 would box each number of an array whose allocation site has ever created one with another value.
    const numbers = new Array(count);
    for (let index = 0; index < count; index++) {
      const tag = this.readByte();
      numbers[index] = tag >= SMALL_INTEGER ? tag - SMALL_INTEGER : tag === INT32 ? this.readInt() : this.readFloat();
    }
    return this.addTarget(start, numbers);
  }

  /** Returns whether the next `count` values are numbers. @param {number} count */
  hasNumbers(count) {
    for (let { position } = this; count > 0; count--) {
      const tag = this.bytes[position];
      if (tag >= SMALL_INTEGER) position += 1;
      else if (tag === INT32 || tag === FLOAT64) position += tag === INT32 ? 5 : 9;
      else return false;
    }
    return true;
  }

  /** @param {unknown[]} array @param {number} count @param {number} depth */
  readElements(array, count, depth) {
    this.checkDepth(depth);
    for (let index = 0; index < count; index++) {
      if (this.bytes[this.position] === HOLE) {
        this.position++;
        array.length++;
      } else array.push(this.readValue(depth));
    }
    return array;
  }

  /** @param {Set<unknown>} set @param {number} depth */
  readSet(set, depth) {
    this.checkDepth(depth);
    for (let count = this.readCount(); count > 0; count--) set.add(this.readValue(depth));
    return set;
  }

  /** @param {Map<unknown, unknown>} map @param {number} depth */
  readMap(map, depth) {
    this.checkDepth(depth);
    for (let count = this.readCount(); count > 0; count--) map.set(this.readValue(depth), this.readValue(depth));
    return map;
  }

  readUint8Array() {
    return this.readBytes();
  }

  readBigInt() {
    const digits = Array.from(this.readBytes(), (byte) => byte.toString(16).padStart(2, '0'));
    return BigInt.asIntN(8 * digits.length, BigInt(`0x0${digits.join('')}`));
  }

  readBinaryType() {
    const index = this.readByte();
    if (!(index < BINARY_TYPES.length)) throw new TypeError(`unknown typed array type ${index}`);
    return BINARY_TYPES[index];
  }

  readTypedArray() {
    const type = this.readBinaryType();
    const { buffer } = this.readBytes();
    return type === ArrayBuffer ? buffer : new type(buffer);
  }

  /** @param {number} depth */
  readView(depth) {
    this.checkDepth(depth);
    const type = this.readBinaryType();
    const byteOffset = this.readVarInt();
    const elementCount = this.readVarInt();
    const source = this.readValue(depth);
    const buffer = ArrayBuffer.isView(source) ? source.buffer : source;
    if (!(buffer instanceof ArrayBuffer)) throw new TypeError('view has no buffer');
    // The constructor checks the range.
    const view = new (type === ArrayBuffer ? Uint8Array : type)(buffer, byteOffset, elementCount);
    return type === ArrayBuffer ? buffer : view;
  }

  /** @param {Error} error @param {number} depth */
  readError(error, depth) {
    const typeName = this.readString();
    const hiddenKeyMask = this.readVarInt();
    Object.setPrototypeOf(error, (ERROR_TYPES.find(({ name }) => name === typeName) ?? Error).prototype);
    delete error.stack;
    return this.defineProperties(error, this.readShape(depth).keys, hiddenKeyMask, depth);
  }

  /** @param {number} start */
  readReference(start) {
    if (this.targets === null) throw REFERENCE_FOUND;
    const distance = this.readVarInt();
    const target = this.targets.get(start - distance);
    if (target === undefined) throw new TypeError(`no object starts ${distance} bytes before a reference`);
    return target;
  }

  /** @param {number} depth @returns {any} */
  readWithAttribute(depth) {
    do this.skipContent();
    while (this.readByte() === Tag.ATTRIBUTE);
    this.position--;
    return this.readValue(depth);
  }

  /** Checks a value that nothing reads. @param {number} depth */
  skipUnreadValue(depth) {
    const tag = this.bytes[this.position];
    if (tag === BYTES || tag === LATIN1) {
      this.position++;
      this.skipContent();
    } else this.readValue(depth);
  }

  /** Skips a length and that many bytes. */
  skipContent() {
    const length = this.readCount();
    this.position += length;
  }
}
