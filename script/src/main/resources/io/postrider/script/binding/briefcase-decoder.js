import { Decoder } from './decoder.js';
import { Attribute, Integrity, Tag } from './format.js';

/** @import { Definition } from './definitions.js' */
/** @import { PageStore } from './page-store.js' */
/** @typedef {Pick<Definition, 'getTableOfId' | 'findPrototype' | 'convertConstant'>} IdResolver */

/** @type {<T extends object>(object: T, integrity: number) => T} */
export function applyIntegrity(object, integrity) {
  if (integrity === Integrity.FROZEN) return Object.freeze(object);
  if (integrity === Integrity.SEALED) return Object.seal(object);
  return integrity === Integrity.NON_EXTENSIBLE ? Object.preventExtensions(object) : object;
}

/** Restores what BriefcaseEncoder or PageEncoder wrote. */
export class BriefcaseDecoder extends Decoder {
  hasSkippedReference = false;

  /** @param {Uint8Array} bytes @param {IdResolver} resolver @param {PageStore | null} store */
  constructor(bytes, resolver, store) {
    super(bytes);
    this.resolver = resolver;
    this.store = store;
  }

  /** @param {number} tag @param {number} start @param {number} depth @returns {any} */
  readRareValue(tag, start, depth) {
    return tag === Tag.PAGE_REFERENCE && this.store !== null
      ? this.store.openObject(this.readVarInt())
      : super.readRareValue(tag, start, depth);
  }

  /** @param {number} depth @returns {any} */
  readWithAttribute(depth) {
    const length = this.readCount();
    const end = this.position + length;
    switch (this.readByte()) {
      case Attribute.INTEGRITY: {
        const integrity = this.readByte();
        return applyIntegrity(this.readValue(depth), integrity);
      }
      case Attribute.PROTOTYPE: {
        const prototype = this.readPrototype();
        const object = this.readValue(depth);
        return prototype === undefined ? object : Object.setPrototypeOf(object, prototype);
      }
      case Attribute.CONSTANT:
        return this.readConstant() ?? this.readValue(depth);
      default:
        this.position = end;
        return this.readValue(depth);
    }
  }

  /** Returns undefined if the current code lacks the class. */
  readPrototype() {
    return this.resolver.findPrototype(this.readString());
  }

  /** Reads only the id, and returns undefined, if the constant is absent or different. Storage format 2 kept such ids. */
  readConstant() {
    const id = this.readString();
    const table = this.resolver.getTableOfId(id);
    const constant = table.objectsById.get(id);
    if (constant === undefined) return undefined;
    if (Object.isExtensible(constant) || table.hasUnknownContent(constant)) {
      // A module's scratch object, and a constant that holds one, differs while a run uses it.
      this.skipValue();
      return this.resolver.convertConstant(constant);
    }
    const content = table.matchContent(constant, this.bytes, this.position);
    if (content === undefined) return undefined;
    this.position += content.length;
    return this.resolver.convertConstant(constant);
  }

  skipValue() {
    for (let remainingCount = 1; remainingCount > 0; remainingCount--) {
      const tag = this.readByte();
      if (tag === Tag.LATIN1) this.skipContent();
      else if (tag < Tag.SMALL_INTEGER) remainingCount += this.skipHeader(tag);
    }
  }

  /** Returns the number of nested values that follow. @param {number} tag */
  skipHeader(tag) {
    switch (tag) {
      case Tag.INT32:
        this.position += 4;
        return 0;
      case Tag.FLOAT64:
        this.position += 8;
        return 0;
      case Tag.OBJECT:
      case Tag.NULL_PROTOTYPE_OBJECT:
        return this.readShape(0).keys.length;
      case Tag.ARRAY:
      case Tag.SET:
        return this.readCount();
      case Tag.MAP:
        return 2 * this.readCount();
      case Tag.ERROR:
        this.readString();
        this.readVarInt();
        return this.readShape(0).keys.length;
      case Tag.WITH_PROPERTIES:
        return 2;
      case Tag.VIEW:
        for (let index = 0; index < 3; index++) this.readVarInt();
        return 1;
      case Tag.REFERENCE:
      case Tag.PAGE_REFERENCE:
        this.hasSkippedReference = true;
        this.readVarInt();
        return 0;
      case Tag.TYPED_ARRAY:
      case Tag.BYTES:
      case Tag.UTF16:
      case Tag.BIGINT:
      case Tag.ATTRIBUTE:
        if (tag === Tag.TYPED_ARRAY) this.position++;
        this.skipContent();
        return tag === Tag.ATTRIBUTE ? 1 : 0;
      default:
        this.readRareValue(tag, this.position - 1, 0);
        return 0;
    }
  }
}
