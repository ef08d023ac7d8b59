// See journal/design/javascript-message-path.md.
import { compileReader, printLiteral } from './decoder.js';
import { Tag } from './format.js';

/** @import { Decoder, Shape } from './decoder.js' */
/** @typedef {(body: any) => object | null} BodyCopier Returns null if a value is an object, which two handlers must not share. */

const { ARRAY, OBJECT } = Tag;
const MAX_COMPILED_ARRAY_LENGTH = 16;
const createFunction = Function;

/** Prints the statements that skip the bytes from `start` to the decoder's position, or return for others. @param {Decoder} decoder @param {number} start */
function printHeaderCheck({ bytes, view, position }, start) {
  const length = position - start;
  const tests = [`decoder.limit - position < ${length}`];
  for (let offset = 0; offset < length;) {
    const wordOffset = Math.min(offset, length - 8);
    const word = wordOffset < 0 ? 0 : view.getFloat64(start + wordOffset, true);
    // Only zero and NaN have several bit patterns.
    const isWord = word !== 0 && !Number.isNaN(word);
    tests.push(
      isWord
        ? `view.getFloat64(position + ${wordOffset}, true) !== ${word}`
        : `bytes[position + ${offset}] !== ${bytes[start + offset]}`,
    );
    offset += isWord ? 8 : 1;
  }
  return `if (${tests.join(' || ')}) return; position += ${length};`;
}

/**
 * The bodies of all groups share a hidden class, and V8 discards their handlers' code when one of its fields first gets another type.
 * @param {string[]} keys
 */
function generalizeFields(keys) {
  const values = keys.map(() => 'value');
  const createBody = createFunction('value', `return ${printLiteral(keys, values)};`);
  for (const value of [0, '']) createBody(value);
}

/** The compiled functions for the objects with the same keys, or the arrays of one length. */
class BodyLayout {
  /** @param {string[] | number} keys @param {Set<string> | null} usedKeys @param {string} headerCheck */
  constructor(keys, usedKeys, headerCheck) {
    const names = typeof keys === 'number' ? Array.from({ length: keys }, (_, index) => String(index)) : keys;
    const usage = names.map((name) => usedKeys?.has(name) ?? true);
    /** @type {(decoder: Decoder, depth: number) => object | undefined} Returns undefined for another layout. */
    this.read = compileReader(keys, usage, headerCheck);
    const loads = names.map(
      (name, index) => `const value${index} = body[${JSON.stringify(name)}];
        if (typeof value${index} === 'object' && value${index} !== null) return null;`,
    );
    const values = names.map((_, index) => `value${index}`);
    this.copy = /** @type {BodyCopier} */ (
      createFunction(`return function copyBody(body) { ${loads.join('')} return ${printLiteral(keys, values)}; }`)()
    );
    if (typeof keys !== 'number') generalizeFields(keys);
  }
}

const NO_LAYOUT = new BodyLayout(0, null, 'return;');
NO_LAYOUT.copy = () => null;

/** Reads the bodies of one handler. The values of the keys that it does not use may become 0. */
export class BodyReader {
  /** @type {(BodyLayout | null)[]} By array length. */
  arrayLayouts = new Array(MAX_COMPILED_ARRAY_LENGTH + 1).fill(null);
  /** @type {WeakMap<Shape, BodyLayout>} */
  objectLayouts = new WeakMap();
  /** The layout of the last body, which the next one usually has. */
  layout = NO_LAYOUT;
  /** @type {Set<string> | null} The keys that `readsKeysOf` has last compared, and its result. */
  comparedKeys = null;
  hasComparedKeys = false;

  /** @param {Set<string> | null} keys Null stands for all. */
  constructor(keys) {
    this.keys = keys;
  }

  /** Returns whether the bodies of this reader have all values that `other` reads. @param {BodyReader} other */
  readsKeysOf(other) {
    if (this.keys === null) return true;
    if (other.keys !== this.comparedKeys) {
      this.hasComparedKeys = other.keys?.isSubsetOf(this.keys) ?? false;
      this.comparedKeys = other.keys;
    }
    return this.hasComparedKeys;
  }

  /** @param {Decoder} decoder */
  readBody(decoder) {
    const start = decoder.position;
    return this.layout.read(decoder, 1) ?? this.readOtherBody(decoder, start);
  }

  /** @param {Decoder} decoder @param {number} start */
  readOtherBody(decoder, start) {
    const { bytes } = decoder;
    decoder.position = start + 1;
    const tag = bytes[start];
    this.layout = NO_LAYOUT;
    if (tag === ARRAY && bytes[start + 1] <= MAX_COMPILED_ARRAY_LENGTH) {
      const length = decoder.readCount();
      this.layout = this.arrayLayouts[length] ??= new BodyLayout(length, this.keys, printHeaderCheck(decoder, start));
    } else if (tag === OBJECT) {
      const shape = decoder.readShape(1);
      if (shape.read === null) return decoder.readObject(shape, start, 1);
      this.layout = this.objectLayouts.get(shape) ?? this.addObjectLayout(shape, printHeaderCheck(decoder, start));
    }
    decoder.position = start;
    const body = this.layout.read(decoder, 1);
    if (body !== undefined) return body;
    this.layout = NO_LAYOUT;
    decoder.position = start;
    return decoder.readValue(0);
  }

  /** @param {Shape} shape @param {string} headerCheck */
  addObjectLayout(shape, headerCheck) {
    const layout = new BodyLayout(shape.keys, this.keys, headerCheck);
    this.objectLayouts.set(shape, layout);
    return layout;
  }
}
