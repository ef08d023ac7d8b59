import { Tag } from './format.js';

const { LATIN1, UTF16 } = Tag;
const INITIAL_BYTES = 16 << 10;
const MAX_RETAINED_BYTES = 4 << 20;

/** @typedef {{words: Int32Array, byteCount: number}} Fragment */

/** A growable output buffer. */
export class ByteWriter {
  bytes = new Uint8Array(INITIAL_BYTES);
  view = new DataView(this.bytes.buffer);
  capacity = INITIAL_BYTES;
  position = 0;
  /** Counts the replacements of `bytes`. */
  version = 0;

  /** Discards the content. */
  reset() {
    this.position = 0;
    if (this.capacity > MAX_RETAINED_BYTES) this.resize(INITIAL_BYTES);
  }

  /** Appends `length` bytes of unspecified content and returns their position. @param {number} length */
  reserve(length) {
    const start = this.position;
    if (start + length > this.capacity) this.resize(Math.max(2 * this.capacity, start + length));
    this.position = start + length;
    return start;
  }

  /** @param {number} capacity */
  resize(capacity) {
    const bytes = new Uint8Array(capacity);
    bytes.set(this.bytes.subarray(0, this.position));
    this.view = new DataView(bytes.buffer);
    this.bytes = bytes;
    this.capacity = capacity;
    this.version++;
  }

  /** @param {number} value */
  writeByte(value) {
    const start = this.reserve(1);
    this.bytes[start] = value;
  }

  /** @param {number} value */
  writeInt(value) {
    const start = this.reserve(4);
    this.view.setInt32(start, value, true);
  }

  /** @param {number} value */
  writeFloat(value) {
    const start = this.reserve(8);
    this.view.setFloat64(start, value, true);
    // NaN has many bit patterns, and equal values must have equal encodings.
    if (Number.isNaN(value)) this.view.setBigUint64(start, 0x7ff8000000000000n, true);
  }

  /** @param {number} value */
  writeVarInt(value) {
    for (; value > 127; value >>>= 7) this.writeByte(value | 128);
    this.writeByte(value);
  }

  /** @param {number} tag @param {number} count */
  writeHeader(tag, count) {
    this.writeByte(tag);
    this.writeVarInt(count);
  }

  /** @param {Uint8Array} source */
  writeRaw(source) {
    const start = this.reserve(source.length);
    this.bytes.set(source, start);
  }

  /** Returns the bytes from `start` in a form that `writeFragment` copies without a call to V8's runtime. @param {number} start */
  copyFragment(start) {
    const byteCount = this.position - start;
    const words = new Int32Array((byteCount + 3) >> 2);
    new Uint8Array(words.buffer).set(this.bytes.subarray(start, this.position));
    return { words, byteCount };
  }

  /** @param {Fragment} fragment */
  writeFragment({ words, byteCount }) {
    const start = this.reserve(4 * words.length);
    const { view } = this;
    for (let index = 0; index < words.length; index++) view.setInt32(start + 4 * index, words[index], true);
    this.position = start + byteCount;
  }

  /** @param {string} text */
  writeString(text) {
    const { length } = text;
    const tagPosition = this.position;
    this.writeHeader(LATIN1, length);
    const start = this.reserve(length);
    const { bytes } = this;
    let codeBits = 0;
    for (let index = 0; index < length; index++) {
      const code = text.charCodeAt(index);
      codeBits |= code;
      bytes[start + index] = code;
    }
    if (codeBits > 255) {
      this.position = tagPosition;
      this.writeUtf16(text);
    }
  }

  /** @param {string} text */
  writeUtf16(text) {
    this.writeHeader(UTF16, 2 * text.length);
    const start = this.reserve(2 * text.length);
    for (let index = 0; index < text.length; index++)
      this.view.setUint16(start + 2 * index, text.charCodeAt(index), true);
  }
}

/** @type {(bytes: Uint8Array, position: number, expected: Uint8Array) => boolean} */
export function hasBytesAt(bytes, position, expected) {
  const { length } = expected;
  let index = 0;
  while (index < length && bytes[position + index] === expected[index]) index++;
  return index === length;
}
