// The codec of the handler engine, for ScriptCodec.java. ModuleFileSystem.java serves these paths from the class path.
import { Decoder } from '/<postrider>/io/postrider/script/binding/decoder.js';
import { Encoder } from '/<postrider>/io/postrider/script/binding/encoder.js';
import { Tag } from '/<postrider>/io/postrider/script/binding/format.js';

/** Decodes a value of any depth, such as a linked list. It fills each container after returning it, so it needs no recursion. */
class GraphDecoder extends Decoder {
  /** @type {(() => void)[]} Each reads one value. The last is the next. */
  steps = [];

  decodeAll() {
    this.targets = new Map();
    const root = this.readValue(0);
    while (this.steps.length > 0) this.steps.pop()?.();
    if (this.position !== this.bytes.length) throw new TypeError(`value has ${this.position} bytes; expected ${this.bytes.length}`);
    return root;
  }

  /** @template T @param {T} container @param {number} count @param {(index: number) => void} readEntry */
  deferEntries(container, count, readEntry) {
    let index = 0;
    const step = () => {
      if (index + 1 < count) this.steps.push(step);
      readEntry(index++);
    };
    if (count > 0) this.steps.push(step);
    return container;
  }

  readProperties(object, keys) {
    return this.defineProperties(object, keys, 0, 0);
  }

  defineProperties(object, keys, hiddenKeyMask, _depth) {
    return this.deferEntries(object, keys.length, (index) => this.defineProperty(object, keys, index, hiddenKeyMask, 0));
  }

  readElements(array, count) {
    return this.deferEntries(array, count, () => {
      if (this.bytes[this.position] !== Tag.HOLE) array.push(this.readValue(0));
      else super.readElements(array, 1, 0);
    });
  }

  readSet(set) {
    return this.deferEntries(set, this.readCount(), () => set.add(this.readValue(0)));
  }

  readMap(map) {
    let key;
    return this.deferEntries(map, 2 * this.readCount(), (index) => {
      if (index % 2 === 0) key = this.readValue(0);
      else map.set(key, this.readValue(0));
    });
  }

  readOwner(depth) {
    this.steps.push(() => this.readNamedProperties(owner, 0));
    const owner = this.readValue(depth);
    return owner;
  }
}

/** @param {number} maxBytes @param {number} maxDepth */
(maxBytes, maxDepth) => {
  const encoder = new Encoder(maxBytes, maxDepth);
  return {
    /** @param {ArrayBuffer} buffer */
    decode(buffer) {
      try {
        return new Decoder(new Uint8Array(buffer)).decode(0, buffer.byteLength);
      } catch (error) {
        if (!(error instanceof RangeError)) throw error;
        return new GraphDecoder(new Uint8Array(buffer)).decodeAll();
      }
    },

    /** @param {string} subject @param {unknown} value @returns {Uint8Array | Error} */
    encode(subject, value) {
      try {
        return encoder.encode(subject, value);
      } catch (error) {
        if (error instanceof TypeError || error instanceof RangeError) return error;
        throw error;
      }
    },
  };
};
