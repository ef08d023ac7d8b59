import { isObject } from './format.js';
import { opaqueObjects } from './intrinsics.js';

/** @type {(object: any) => unknown[]} Returns the keys and values that a briefcase would store, without calling a getter. */
function listContent(object) {
  if (typeof object === 'function' || opaqueObjects.has(object) || Object.hasOwn(object, 'constructor')) return [];
  if (object instanceof RegExp) return [];
  if (ArrayBuffer.isView(object)) return [object.buffer];
  if (object instanceof ArrayBuffer) return [new Uint8Array(object).join()];
  const content = Object.keys(object).flatMap((key) => [key, Object.getOwnPropertyDescriptor(object, key)?.value]);
  if (Array.isArray(object)) content.push(object.length);
  else if (object instanceof Date) content.push(Date.prototype.getTime.call(object));
  else if (object instanceof Map) Map.prototype.forEach.call(object, (value, key) => content.push(key, value));
  else if (object instanceof Set) Set.prototype.forEach.call(object, (element) => content.push(element));
  return content;
}

/** The content that the mutable objects of a bundle have between runs. */
export class PackageSnapshot {
  /** @type {Map<object, object[]>} The mutable objects that are part of each constant. */
  mutablePartsByConstant = new Map();

  /** @param {object[]} mutableObjects */
  constructor(mutableObjects) {
    this.contents = new Map(mutableObjects.map((object) => [object, listContent(object)]));
  }

  /** @param {Iterable<object>} objects */
  hasChangedObject(objects = this.contents.keys()) {
    for (const object of objects) {
      const [expected, actual] = [this.contents.get(object) ?? [], listContent(object)];
      if (actual.length !== expected.length || actual.some((value, index) => !Object.is(value, expected[index])))
        return true;
    }
    return false;
  }

  /** @param {object} constant */
  hasChangedPart(constant) {
    let parts = this.mutablePartsByConstant.get(constant);
    if (parts === undefined) {
      const objects = new Set([constant]);
      for (const object of objects) {
        for (const member of this.contents.get(object) ?? listContent(object))
          if (isObject(member)) objects.add(member);
      }
      parts = [...objects].filter((object) => this.contents.has(object));
      this.mutablePartsByConstant.set(constant, parts);
    }
    return this.hasChangedObject(parts);
  }
}
