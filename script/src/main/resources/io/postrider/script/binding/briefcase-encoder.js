import { isPooled } from './byte-pool.js';
import { Encoder, InvalidValue } from './encoder.js';
import { Attribute, BINARY_TYPES, describeValue, ERROR_TYPES, hasTypedElements, Integrity, Tag } from './format.js';
import { builtInObjects, opaqueObjects } from './intrinsics.js';
import { irregularObjects } from './irregular-objects.js';
import { parseIndex } from './traps.js';

/** @import { Definition } from './definitions.js' */

/** A bundle marks the classes that have private fields, which no codec can read. */
export const PRIVATE_FIELDS = Symbol.for('postrider.private');

const MAX_HIDDEN_ERROR_KEYS = 31;
const setStack = Object.getOwnPropertyDescriptor(new Error(), 'stack')?.set;

const BUILT_IN_PROTOTYPES = new Set([
  null,
  ...[Object, Array, Map, Set, Date, ...BINARY_TYPES, ...ERROR_TYPES].map((type) => type.prototype),
]);

/** @type {(object: object) => number} */
export function getIntegrity(object) {
  if (Object.isExtensible(object)) return Integrity.EXTENSIBLE;
  if (hasTypedElements(object) || !Object.isSealed(object)) return Integrity.NON_EXTENSIBLE;
  const hasWritableLength = Array.isArray(object) && Object.getOwnPropertyDescriptor(object, 'length')?.writable;
  return Object.isFrozen(object) && !hasWritableLength ? Integrity.FROZEN : Integrity.SEALED;
}

/** @type {(key: PropertyKey) => InvalidValue} */
function createPropertyError(key) {
  return new InvalidValue(`its property '${String(key)}' is not an ordinary data property of a plain object`);
}

/** @param {object} prototype */
function checkBinarySubclass(prototype) {
  const name = ['buffer', 'byteLength', 'byteOffset'].find((key) => Object.hasOwn(prototype, key));
  if (name !== undefined) throw new InvalidValue(`its class overrides ${name}`);
}

/** Encodes a briefcase as one value. Decoding restores the same object graph; what it could not restore is refused. */
export class BriefcaseEncoder extends Encoder {
  limitName = 'maxBriefcaseBytes';
  hasPooledBytes = false;
  hasPackageObject = false;
  /** Whether the path to the current value has a `_` property. Only maintained while a package's changes are visible. */
  isInPrivateProperty = false;
  /** @type {Definition} Set before each use. */
  definition = /** @type {any} */ (null);

  /** @param {any} object @param {number} depth */
  writeObject(object, depth) {
    const position = this.positions?.get(object);
    if (position === undefined) {
      if (this.isPlainObject(object)) this.writePlainObject(object, depth);
      else if (!this.writeConstant(object)) this.writeInline(object, depth);
    } else if (position >= 0) this.writeReference(position);
    else {
      this.writeViewHeader(ArrayBuffer, 0, object.byteLength);
      this.writeReference(~position);
    }
  }

  /**
   * Returns true only for an object that is no constant and has no attribute or irregular property. The general checks would
   * call V8's runtime five times instead of twice.
   * @param {object} object
   */
  isPlainObject(object) {
    const { code } = this.definition;
    return (
      typeof object === 'object' &&
      !opaqueObjects.has(object) &&
      !Array.isArray(object) &&
      !this.mayHaveIrregularProperty(object) &&
      Object.getPrototypeOf(object) === Object.prototype &&
      Object.isExtensible(object) &&
      !code.moduleObjects?.has(object)
    );
  }

  /** @param {object} object @param {number} depth */
  writePlainObject(object, depth) {
    this.positions?.set(object, this.output.position);
    this.writeContent(object, Object.prototype, depth);
  }

  /** @param {any} object @param {string} key @param {number} depth */
  writeProperty(object, key, depth) {
    const { isEndingRun, packageSnapshot } = this.definition.code;
    // The `_` members of an instance that is stored as a copy are its data.
    if (isEndingRun && !packageSnapshot?.cacheMembers.has(object))
      this.writeMember(key, () => super.writeProperty(object, key, depth));
    else this.writeValue(object[key], depth);
  }

  /** @param {number} tag @param {unknown} key @param {unknown} value @param {number} depth */
  writeEntry(tag, key, value, depth) {
    if (this.definition.code.isEndingRun) this.writeMember(key, () => super.writeEntry(tag, key, value, depth));
    else super.writeEntry(tag, key, value, depth);
  }

  /** @param {unknown} key @param {() => void} write */
  writeMember(key, write) {
    const { isInPrivateProperty } = this;
    this.isInPrivateProperty ||= typeof key === 'string' && key.startsWith('_');
    write();
    this.isInPrivateProperty = isInPrivateProperty;
  }

  /** Returns false if `object` is not a constant. @param {object} object */
  writeConstant(object) {
    const table = this.definition.findTableOfValue(object, this.isInPrivateProperty);
    if (table === undefined) {
      if (this.definition.code.isEndingRun && this.definition.code.moduleObjects?.has(object))
        this.hasPackageObject = true;
      return false;
    }
    const content = table.getContent(object);
    this.checkSize(content.length);
    this.writeIdAttribute(Attribute.CONSTANT, object);
    this.output.writeRaw(content);
    return true;
  }

  /** @param {number} attribute @param {object} constant */
  writeIdAttribute(attribute, constant) {
    const { output } = this;
    const id = this.definition.findTableOfObject(constant)?.idsByObject.get(constant) ?? '';
    const start = output.position;
    output.writeString(id);
    const idBytes = output.position - start;
    output.position = start;
    output.writeHeader(Tag.ATTRIBUTE, 1 + idBytes);
    output.writeByte(attribute);
    output.writeString(id);
  }

  /** @param {any} object @param {number} depth */
  writeInline(object, depth) {
    const base = this.inspectObject(object);
    this.writeAttributes(getIntegrity(object), Object.getPrototypeOf(object), base);
    const namedKeys = this.listNamedKeys(object, base);
    if (namedKeys.length > 0) this.output.writeByte(Tag.WITH_PROPERTIES);
    this.positions?.set(object, this.output.position);
    this.writeContent(object, base, depth);
    if (namedKeys.length > 0) {
      this.output.writeByte(Tag.OBJECT);
      this.writeProperties(object, namedKeys, depth);
    }
  }

  /** @param {number} integrity @param {any} prototype @param {object | null} base */
  writeAttributes(integrity, prototype, base) {
    if (integrity !== Integrity.EXTENSIBLE) {
      this.output.writeHeader(Tag.ATTRIBUTE, 2);
      this.output.writeHeader(Attribute.INTEGRITY, integrity);
    }
    if (prototype !== base) this.writeIdAttribute(Attribute.PROTOTYPE, prototype);
  }

  /** Checks that `object` can be restored, and returns its nearest built-in prototype. @param {any} object @returns {object | null} */
  inspectObject(object) {
    if (typeof object === 'function' || opaqueObjects.has(object)) {
      throw new InvalidValue(`it is ${opaqueObjects.get(object) ?? 'a function'}`);
    }
    let base = Object.getPrototypeOf(object);
    for (; base !== Object.prototype && !BUILT_IN_PROTOTYPES.has(base); base = Object.getPrototypeOf(base)) {
      if (builtInObjects.has(base) || this.definition.findTableOfObject(base) === undefined)
        throw new InvalidValue(`it is ${describeValue(object)}`);
      if (PRIVATE_FIELDS in object) throw new InvalidValue(`it is ${describeValue(object)}, which has private fields`);
      if (ArrayBuffer.isView(object) || object instanceof ArrayBuffer) checkBinarySubclass(base);
    }
    if (this.mayHaveIrregularProperty(object)) this.checkDescriptors(object);

    return base;
  }

  /** A literal can have accessors, and the frozen array of a tagged template has a hidden property. @param {object} object */
  mayHaveIrregularProperty(object) {
    if (irregularObjects.has(object)) return true;
    const { code } = this.definition;
    if (code.isEndingRun && code.packageSnapshot?.lazyObjects.has(object)) return true;
    if (!code.mayCreateUnstorableValue) return false;
    const hasElements = ArrayBuffer.isView(object) || (Array.isArray(object) && Object.isExtensible(object));
    return !hasElements || Object.getOwnPropertySymbols(object).length > 0;
  }

  /** @param {object} object */
  checkDescriptors(object) {
    const integrity = getIntegrity(object);
    const hiddenKeyCount = object instanceof Error ? MAX_HIDDEN_ERROR_KEYS : 0;
    Reflect.ownKeys(object).forEach((key, index) => {
      if (ArrayBuffer.isView(object) && parseIndex(key) >= 0) return;
      const { enumerable, writable, configurable, set } = /** @type {PropertyDescriptor} */ (
        Object.getOwnPropertyDescriptor(object, key)
      );
      if (key === 'stack' && set === setStack && hiddenKeyCount > 0) return;
      const isLength = key === 'length' && Array.isArray(object);
      const isOrdinary =
        isLength || ((enumerable || index < hiddenKeyCount) && configurable === integrity < Integrity.SEALED);
      if (typeof key === 'symbol' || !isOrdinary || writable !== integrity < Integrity.FROZEN)
        throw createPropertyError(key);
    });
  }

  /** Listing the keys of a typed array would create a string for each element. @param {any} array */
  hasNamedProperty(array) {
    this.checkSize(array.byteLength);
    return Object.values(array).length > array.length;
  }

  /** Returns the keys that the content of `object` omits. @param {object} object @param {object | null} base */
  listNamedKeys(object, base) {
    if (base === Object.prototype || base === null) return [];
    const isTypedArray = ArrayBuffer.isView(object) && base !== DataView.prototype;
    if (object instanceof Error) return [];
    const isPlainTypedArray = isTypedArray && !irregularObjects.has(object) && Object.getPrototypeOf(object) === base;
    if (isPlainTypedArray && !this.hasNamedProperty(object)) return [];
    const keys = Object.keys(object);
    return isTypedArray || Array.isArray(object)
      ? keys.slice(keys.findLastIndex((key) => parseIndex(key) >= 0) + 1)
      : keys;
  }

  /** @param {any} object @param {any} type @param {number} depth */
  writeBinary(object, type, depth) {
    if (type === Uint8Array && isPooled(object)) {
      // Each such array retains its whole pool.
      this.hasPooledBytes = true;
      this.definition.code.allowsPooledBytes = false;
      return super.writeBinary(object, type, depth);
    }
    const buffer = type === ArrayBuffer ? object : object.buffer;
    this.inspectObject(buffer);
    this.checkBuffer(buffer);
    if (buffer === object) super.writeBinary(object, type, depth);
    else if (object.byteLength === buffer.byteLength && this.canEmbedBuffer(buffer)) {
      // The complement marks a position that holds a view of the buffer.
      this.positions?.set(buffer, ~this.output.position);
      super.writeBinary(object, type, depth);
    } else {
      this.writeViewHeader(type, object.byteOffset, object.byteLength / (type.BYTES_PER_ELEMENT ?? 1));
      this.writeObject(buffer, depth);
    }
  }

  /** @param {ArrayBuffer} buffer */
  checkBuffer(buffer) {
    if (buffer.resizable || buffer.detached) throw new InvalidValue('its buffer is resizable or detached');
  }

  /** @param {ArrayBuffer} buffer */
  canEmbedBuffer(buffer) {
    if (Object.getPrototypeOf(buffer) !== ArrayBuffer.prototype) return false;
    return Object.isExtensible(buffer) && Object.keys(buffer).length === 0 && !this.positions?.has(buffer);
  }

  /** @param {any} type @param {number} byteOffset @param {number} elementCount */
  writeViewHeader(type, byteOffset, elementCount) {
    this.output.writeHeader(Tag.VIEW, BINARY_TYPES.indexOf(type));
    this.output.writeVarInt(byteOffset);
    this.output.writeVarInt(elementCount);
  }

  /** @param {Error} error */
  listErrorKeys(error) {
    return Object.getOwnPropertyNames(error);
  }
}
