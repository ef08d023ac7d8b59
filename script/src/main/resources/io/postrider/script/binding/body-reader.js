import { compileReader, compileShape } from './decoder.js';
import { Tag } from './format.js';

/** @import { Decoder, Shape, ValueReader } from './decoder.js' */

const { ARRAY, OBJECT } = Tag;
const MAX_COMPILED_ARRAY_LENGTH = 16;

/** Reads bodies for a handler that uses only some of their keys. The other values may become 0. */
export class BodyReader {
  /** @type {(ValueReader | null)[]} By array length. */
  arrayReaders = new Array(MAX_COMPILED_ARRAY_LENGTH + 1).fill(null);
  /** @type {WeakMap<Shape, ValueReader>} */
  objectReaders = new WeakMap();

  /** @param {Set<string>} keys */
  constructor(keys) {
    /** @type {(key: string) => boolean} */
    this.isUsed = (key) => keys.has(key);
  }

  /** @param {Decoder} decoder */
  readBody(decoder) {
    const { bytes, position } = decoder;
    const tag = bytes[position];
    if (tag === ARRAY && bytes[position + 1] <= MAX_COMPILED_ARRAY_LENGTH) {
      decoder.position++;
      const length = decoder.readCount();
      return (this.arrayReaders[length] ?? this.addArrayReader(length))(decoder, 1);
    }
    if (tag !== OBJECT) return decoder.readValue(0);
    decoder.position++;
    const shape = decoder.readShape(1);
    if (shape.read === null) return decoder.readObject(shape, position, 1);
    return (this.objectReaders.get(shape) ?? this.addObjectReader(shape))(decoder, 1);
  }

  /** @param {number} length */
  addArrayReader(length) {
    const usage = Array.from({ length }, (_, index) => this.isUsed(String(index)));
    const reader = compileReader(usage, (values) => `[${values}]`);
    this.arrayReaders[length] = reader;
    return reader;
  }

  /** @param {Shape} shape */
  addObjectReader(shape) {
    const reader = compileShape(shape.keys, this.isUsed);
    this.objectReaders.set(shape, reader);
    return reader;
  }
}
