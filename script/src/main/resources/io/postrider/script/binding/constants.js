// Definitions and params are deeply immutable, so a handler has no state outside its briefcase. A briefcase refers to
// their objects by id, so it holds the same objects after it is stored and loaded.
import { hasBytesAt } from './byte-writer.js';
import { limits } from './control.js';
import { getStableText } from './element-pairs.js';
import { Encoder } from './encoder.js';
import { BINARY_TYPES, describeValue, isObject, MAX_DEPTH } from './format.js';
import { opaqueObjects } from './intrinsics.js';

/** @import { PackageSnapshot } from './package-snapshot.js' */

/** The key under which a definition with modules lists its objects, each with whether it must be read-only. */
export const MODULE_OBJECTS = Symbol.for('postrider.constants');

const DATA_PROTOTYPES = new Set([
  null,
  ...[Object, Array, Map, Set, Date, ...BINARY_TYPES].map((type) => type.prototype),
]);
const ANONYMOUS_FUNCTION = /^(function[\s*]*\(|\(|[\w$]+\s*=>)/;
const MIN_TREE_OBJECT_COUNT = 10_000;
const GENERATOR_PROTOTYPE = Object.getPrototypeOf(function* () {}).prototype;
const { sliceToImmutable } = /** @type {any} */ (ArrayBuffer.prototype);

/** @type {(object: object) => string | undefined} Describes an object that can hold state even when it is frozen. */
function describeStatefulObject(object) {
  if (opaqueObjects.has(object)) return opaqueObjects.get(object);
  if (typeof object === 'function') return object.name.startsWith('bound ') ? 'a bound function' : undefined;
  const prototype = Object.getPrototypeOf(object);
  return DATA_PROTOTYPES.has(prototype) ||
    prototype === RegExp.prototype ||
    prototype === GENERATOR_PROTOTYPE ||
    object instanceof Error
    ? undefined
    : describeValue(object);
}

/** @type {(path: string, value: any, visited?: Map<object, object>) => any} Returns `value` frozen, or a read-only copy. */
export function freezeDeeply(path, value, visited = new Map()) {
  if (!isObject(value)) return value;
  if (visited.has(value)) return visited.get(value);
  const description = describeStatefulObject(value);
  if (description !== undefined)
    throw new TypeError(`${path} is ${description}, which can hold state outside the briefcase`);
  if (value instanceof ArrayBuffer || ArrayBuffer.isView(value)) {
    const { constructor: type, buffer, byteOffset, length, byteLength } = /** @type {any} */ (value);
    const copy = buffer
      ? new type(freezeDeeply(path, buffer, visited), byteOffset, length ?? byteLength)
      : sliceToImmutable.call(value);
    visited.set(value, Object.preventExtensions(copy));
    return copy;
  }
  visited.set(value, value);
  if (value instanceof Map || value instanceof Set) freezeEntries(path, value, visited);
  if (value instanceof Error) Object.defineProperty(value, 'stack', { value: value.stack });
  for (const key of Reflect.ownKeys(value)) {
    const propertyPath = `${path}.${String(key)}`;
    for (const member of listMembers(value, key)) {
      const frozen = freezeDeeply(propertyPath, member, visited);
      if (frozen !== member && !Reflect.set(value, key, frozen)) {
        throw new TypeError(`${propertyPath} is a typed array inside an object that is already frozen`);
      }
    }
  }
  return Object.freeze(value);
}

/** @type {(path: string, collection: Map<any, any> | Set<any>, visited: Map<object, object>) => void} */
function freezeEntries(path, collection, visited) {
  const entries = [...collection.entries()];
  const freezeMember = (/** @type {unknown} */ member) => freezeDeeply(path, member, visited);
  if (entries.flat().every((member) => Object.is(freezeMember(member), member))) return;
  collection.clear();
  for (const [key, value] of entries) {
    if (collection instanceof Map) collection.set(freezeMember(key), freezeMember(value));
    else collection.add(freezeMember(key));
  }
}

/** @type {(object: object, key: PropertyKey) => object[]} Returns the objects of a property without calling its getter. */
function listMembers(object, key) {
  const { value, get, set } = Object.getOwnPropertyDescriptor(object, key) ?? {};
  return [value, get, set].filter(isObject);
}

/** Encodes the data of a constant, for readers without its code and for comparison with a later version of the code. */
class ContentEncoder extends Encoder {
  /** @type {PackageSnapshot | null} */
  packageSnapshot = null;
  /** Storage format 2 has only the enumerable properties of an error. */
  writesErrors = true;

  /** @param {object} object @param {PackageSnapshot | null} packageSnapshot Keeps the result independent of filled caches. */
  encodeContent(object, packageSnapshot = null) {
    this.packageSnapshot = packageSnapshot;
    this.output.reset();
    this.writeRoot('constant', object, new Map());
    return this.output.bytes.slice(0, this.output.position);
  }

  /** @param {any} object @param {object | null} prototype @param {number} depth */
  writeContent(object, prototype, depth) {
    if (typeof object === 'function' || object instanceof RegExp) {
      this.positions?.delete(object);
      this.output.writeString(object instanceof RegExp ? String(object) : `[Function ${object.name}]`);
    } else {
      const loaded = this.packageSnapshot?.caches.get(object)?.loaded ?? object;
      if (object instanceof Error && this.writesErrors) this.writeError(loaded, depth);
      else super.writeContent(loaded, DATA_PROTOTYPES.has(prototype) ? prototype : Object.prototype, depth);
    }
  }

  /** The stack depends on where the definition was evaluated. @param {Error} error */
  listErrorKeys(error) {
    return Object.getOwnPropertyNames(error).filter(
      (key) => key !== 'stack' && 'value' in (Object.getOwnPropertyDescriptor(error, key) ?? {}),
    );
  }

  /** @param {any} object @param {string[]} keys @param {number} depth */
  writeProperties(object, keys, depth) {
    const dataKeys = keys.filter((key) => 'value' in (Object.getOwnPropertyDescriptor(object, key) ?? {}));
    super.writeProperties(object, dataKeys, depth);
  }
}

const contentEncoder = new ContentEncoder(Number.POSITIVE_INFINITY, MAX_DEPTH);
const format2Encoder = new ContentEncoder(Number.POSITIVE_INFINITY, MAX_DEPTH, contentEncoder.output);
format2Encoder.writesErrors = false;

/** Also encodes the name of each object's class. The result is only compared. */
class SignatureEncoder extends ContentEncoder {
  /** @param {any} object @param {object | null} prototype @param {number} depth */
  writeContent(object, prototype, depth) {
    this.output.writeString(describeValue(object));
    super.writeContent(object, prototype, depth);
  }
}

/** Omits what release 0.5.0 lost when it printed a definition as a tree: aliases, and the names of anonymous functions. */
class TreeSignatureEncoder extends SignatureEncoder {
  /** @param {boolean} includesText @param {number} maxObjectCount Expanding nested aliases would take exponential time. */
  constructor(includesText, maxObjectCount) {
    super(limits.maxBriefcaseBytes, MAX_DEPTH, contentEncoder.output);
    this.includesText = includesText;
    this.remainingCount = maxObjectCount;
  }

  /** @param {any} object @param {number} depth */
  writeObject(object, depth) {
    if (--this.remainingCount < 0) throw new RangeError('the value has too many aliases');
    if (typeof object === 'function' && ANONYMOUS_FUNCTION.test(Function.prototype.toString.call(object)))
      this.output.writeString(`[Function] ${this.includesText ? getStableText(object) : ''}`);
    else this.writeContent(object, Object.getPrototypeOf(object), depth);
  }
}

/** @type {(first: object, second: object, encoder: SignatureEncoder) => boolean} */
function hasEqualSignature(first, second, encoder) {
  try {
    const [expected, actual] = [first, second].map((object) => encoder.encodeContent(object));
    return actual.length === expected.length && hasBytesAt(actual, 0, expected);
  } catch {
    return false; // A stored constant has an encoding, so an object without one differs from it.
  }
}

/** @type {(previous: object, replacement: object, wasBundle: boolean) => boolean} A bundle edits the text of a literal's functions. */
export function hasEqualContent(previous, replacement, wasBundle) {
  const encoder = new SignatureEncoder(Number.POSITIVE_INFINITY, MAX_DEPTH, contentEncoder.output);
  if (previous === replacement || hasEqualSignature(previous, replacement, encoder)) return true;
  // An object or alias has at least 2 bytes in a signature, so this allows aliases to expand a value several times.
  return hasEqualSignature(
    previous,
    replacement,
    new TreeSignatureEncoder(wasBundle, 4 * encoder.output.position + MIN_TREE_OBJECT_COUNT),
  );
}

/** @type {(object: any) => string} Returns a name that does not depend on the other objects of the modules. */
function nameModuleObject(object) {
  if (typeof object === 'function') return `function ${object.name}`;
  if (ArrayBuffer.isView(object)) return `view ${object.byteLength}`;
  const descriptors = Object.getOwnPropertyDescriptors(object);
  if (Object.hasOwn(descriptors, 'constructor'))
    return `class ${/** @type {any} */ (descriptors.constructor).value?.name}`;
  let hash = 0;
  for (const [key, { value }] of Object.entries(descriptors).slice(0, 16)) {
    for (const character of key + (isObject(value) ? '' : describeValue(value)))
      hash = Math.imul(hash, 31) + character.charCodeAt(0);
  }
  return `object ${hash >>> 0}`;
}

/**
 * The ids of the objects of one definition or params value. An id is the first path that leads to its object, which in a
 * bundle is an index. Briefcases store ids, so the same source text must give the same ids in every release.
 */
export class ConstantTable {
  /** @type {Map<object, string>} */
  idsByObject = new Map();
  /** @type {Map<string, object>} */
  objectsById = new Map();
  /** @type {Map<object, Uint8Array>} */
  contents = new Map();
  /** @type {Map<string, number>} */
  duplicateCounts = new Map();
  /** @type {PackageSnapshot | null} */
  packageSnapshot = null;

  /** @param {string} rootName @param {any} root @param {Iterable<any>} otherObjects @param {string} otherPrefix */
  constructor(rootName, root, otherObjects = [], otherPrefix = '') {
    this.addObject(rootName, root);
    // The iteration includes the entries that it adds, so it is breadth-first.
    for (const [object, path] of this.idsByObject) this.addChildren(path, object);
    for (const object of otherObjects) {
      if (isObject(object) && !this.idsByObject.has(object))
        this.addObject(otherPrefix + nameModuleObject(object), object);
    }
  }

  /** @param {string} path @param {object} object */
  addChildren(path, object) {
    if (ArrayBuffer.isView(object)) return this.addObject(`${path}.buffer`, object.buffer);
    if (object instanceof Map || object instanceof Set) {
      for (const [key, value] of Object.hasOwn(object, 'constructor') ? [] : object.entries()) {
        this.addObject(`${path}.keys()`, key);
        if (isObject(value)) this.addObject(`${path}.get(${isObject(key) ? '' : String(key)})`, value);
      }
    }
    for (const key of Reflect.ownKeys(object)) {
      for (const member of listMembers(object, key)) this.addObject(`${path}.${String(key)}`, member);
    }
  }

  /** @param {string} name @param {unknown} value */
  addObject(name, value) {
    if (!isObject(value) || this.idsByObject.has(value)) return;
    let id = name;
    while (this.objectsById.has(id)) {
      const count = (this.duplicateCounts.get(name) ?? 0) + 1;
      this.duplicateCounts.set(name, count);
      id = `${name}#${count}`;
    }
    this.objectsById.set(id, value);
    this.idsByObject.set(value, id);
  }

  /** Returns whether the current run has changed a part of `object` before its content was first encoded. @param {object} object */
  hasUnknownContent(object) {
    return !this.contents.has(object) && this.packageSnapshot?.hasChangedPart(object, true) === true;
  }

  /** Returns the content of `object` if `bytes` has it at `position`, also in storage format 2. @param {object} object @param {Uint8Array} bytes @param {number} position */
  matchContent(object, bytes, position) {
    const content = this.getContent(object);
    if (hasBytesAt(bytes, position, content)) return content;
    const earlierContent = format2Encoder.encodeContent(object, this.packageSnapshot);
    return hasBytesAt(bytes, position, earlierContent) ? earlierContent : undefined;
  }

  /** @param {object} object */
  getContent(object) {
    let content = this.contents.get(object);
    if (content === undefined) {
      content = contentEncoder.encodeContent(object, this.packageSnapshot);
      this.contents.set(object, content);
    }
    return content;
  }
}
