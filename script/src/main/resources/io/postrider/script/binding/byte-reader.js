import { Tag } from './format.js';

const MAX_CACHED_BYTES = 32;
const MAX_ARGUMENT_COUNT = 4096;

/** Reused argument lists of String.fromCharCode, by length. A subarray costs more than the string. */
const argumentLists = Array.from({ length: 65 }, (_, length) => Array.from({ length }, () => 0));

/** @type {(codes: Uint8Array | Uint16Array, start: number, length: number) => string} */
export function createString(codes, start, length) {
  if (length < argumentLists.length) {
    const list = argumentLists[length];
    for (let index = 0; index < length; index++) list[index] = codes[start + index];
    return String.fromCharCode.apply(null, list);
  }
  let text = '';
  for (let offset = 0; offset < length; offset += MAX_ARGUMENT_COUNT) {
    const chunk = codes.subarray(start + offset, start + Math.min(length, offset + MAX_ARGUMENT_COUNT));
    text += Reflect.apply(String.fromCharCode, null, chunk);
  }
  return text;
}

/**
 * A direct-mapped cache from short byte ranges to what is derived from them.
 * @template T
 */
export class RangeCache {
  /** @param {number} indexBits @param {number} maxBytes @param {(reader: any, start: number, length: number) => T} load */
  constructor(indexBits, maxBytes, load) {
    this.shift = 32 - indexBits;
    this.maxBytes = maxBytes;
    this.load = load;
    /** For each entry, its length and then its content. */
    this.words = new Int32Array((1 + maxBytes / 4) << indexBits);
    /** @type {T[]} */
    this.values = new Array(1 << indexBits).fill(null);
  }

  /** @param {ByteReader} reader @param {number} start @param {number} length @returns {T} */
  get(reader, start, length) {
    if (length < 4 || length > this.maxBytes) return this.load(reader, start, length);
    const { view } = reader;
    const { words } = this;
    const lastPosition = start + length - 4;
    const lastWord = view.getInt32(lastPosition, true);
    let hash = Math.imul(view.getInt32(start, true) ^ length, 0x9e3779b1);
    hash ^= view.getInt32((start + lastPosition) >>> 1, true);
    const index = Math.imul(Math.imul(hash ^ (hash >>> 15), 0x85ebca6b) ^ lastWord, 0x9e3779b1) >>> this.shift;
    let wordIndex = index * (1 + (this.maxBytes >> 2));
    let difference = words[wordIndex++] ^ length;
    for (let position = start; position < lastPosition; position += 4) {
      difference |= words[wordIndex++] ^ view.getInt32(position, true);
    }
    return difference === 0 && words[wordIndex] === lastWord
      ? this.values[index]
      : this.replaceEntry(index, reader, start, length);
  }

  /** @param {number} index @param {ByteReader} reader @param {number} start @param {number} length @returns {T} */
  replaceEntry(index, reader, start, length) {
    const value = this.load(reader, start, length);
    const lengthIndex = index * (1 + (this.maxBytes >> 2));
    // The entry is invalid meanwhile, because a run can be terminated at any loop iteration.
    this.words[lengthIndex] = 0;
    for (let offset = 0; offset < length; offset += 4) {
      this.words[lengthIndex + 1 + (offset >> 2)] = reader.view.getInt32(start + Math.min(offset, length - 4), true);
    }
    this.values[index] = value;
    this.words[lengthIndex] = length;
    return value;
  }
}

export const strings = new RangeCache(12, MAX_CACHED_BYTES, (reader, start, length) =>
  createString(reader.bytes, start, length),
);

/** A cursor over bytes. Only lengths are checked against `limit`, so the caller must check the final position. */
export class ByteReader {
  /** @param {Uint8Array} bytes */
  constructor(bytes) {
    this.bytes = bytes;
    this.view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
    this.position = 0;
    this.limit = bytes.length;
  }

  readByte() {
    return this.bytes[this.position++];
  }

  readInt() {
    this.position += 4;
    return this.view.getInt32(this.position - 4, true);
  }

  readFloat() {
    this.position += 8;
    return this.view.getFloat64(this.position - 8, true);
  }

  readVarInt() {
    const first = this.bytes[this.position++];
    return first < 128 ? first : this.finishVarInt(first & 127);
  }

  /** @param {number} value */
  finishVarInt(value) {
    for (let shift = 7; shift < 32; shift += 7) {
      const byte = this.readByte();
      value |= (byte & 127) << shift;
      if (byte < (shift === 28 ? 8 : 128)) return value;
    }
    throw new TypeError('length exceeds 31 bits');
  }

  /** Reads a number of bytes, or of values, which must fit in the remaining input. */
  readCount() {
    const count = this.readVarInt();
    if (count > this.limit - this.position) throw new TypeError('value is truncated');
    return count;
  }

  /** Reads a length and returns a copy of that many bytes. */
  readBytes() {
    const length = this.readCount();
    const { bytes, position } = this;
    this.position += length;
    if (length > 64) return bytes.slice(position, position + length);
    // V8 keeps a short array on its heap, unless a built-in asks for its buffer.
    const copy = new Uint8Array(length);
    for (let index = 0; index < length; index++) copy[index] = bytes[position + index];
    return copy;
  }

  readLatin1() {
    const length = this.readCount();
    this.position += length;
    return strings.get(this, this.position - length, length);
  }

  readUtf16() {
    const byteCount = this.readCount();
    if (byteCount % 2 !== 0) throw new TypeError(`UTF-16 string has the odd length ${byteCount}`);
    const codes = new Uint16Array(byteCount / 2);
    for (let index = 0; index < codes.length; index++)
      codes[index] = this.view.getUint16(this.position + 2 * index, true);
    this.position += byteCount;
    return createString(codes, 0, codes.length);
  }

  readString() {
    const tag = this.readByte();
    if (tag !== Tag.LATIN1 && tag !== Tag.UTF16) throw new TypeError(`expected a string, found tag ${tag}`);
    return tag === Tag.LATIN1 ? this.readLatin1() : this.readUtf16();
  }
}
