// The JavaScript side of PolyglotEncoder.java and PolyglotDecoder.java.
({
  /** Passes the keys and values of a plain object to `write`, or returns the kind of another object. @param {any} object */
  visitObject(object, write) {
    const prototype = Object.getPrototypeOf(object);
    if (prototype === Object.prototype) {
      const keys = Object.keys(object);
      write(keys.length, JSON.stringify(keys), Object.values(object));
      return 0;
    }
    if (prototype === Array.prototype) return Array.isArray(object) && !object.includes(undefined) ? 1 : 5;
    return [Uint8Array.prototype, Set.prototype, Map.prototype, prototype].indexOf(prototype) + 2;
  },

  /** @param {unknown[]} array */
  packNumbers: (array) => (array.every(Number.isFinite) ? new Float64Array(array).buffer : null),

  /** @param {Map<unknown, unknown> | Set<unknown>} collection */
  listElements: (collection) => (collection instanceof Map ? [...collection].flat() : [...collection]),

  /** @param {number} byteCount */
  createBuffer: (byteCount) => new ArrayBuffer(byteCount),

  /** @param {ArrayBuffer} buffer */
  createBytes: (buffer) => new Uint8Array(buffer),

  /** @param {string} text A value and the conversions of its parts, innermost first. @param {any[]} attachments */
  parseValue(text, attachments) {
    const root = JSON.parse(text);
    for (const conversion of root[1]) {
      let parent = root;
      for (let index = 1; index < conversion.length - 1; index++) parent = parent[conversion[index]];
      const key = conversion.at(-1);
      parent[key] = this.convertPart(conversion[0], parent[key], attachments);
    }
    return root[0];
  },

  /** @param {string} type @param {any} part @param {any[]} attachments */
  convertPart(type, part, attachments) {
    if (type === 'Map') return new Map(part);
    if (type === 'Set') return new Set(part);
    if (type === 'Date') return new Date(Number(part));
    if (type === 'Number') return Number(part);
    if (type === 'Uint8Array') return new Uint8Array(attachments[part]);
    return type === 'numbers' ? Array.prototype.slice.call(new Float64Array(attachments[part])) : attachments[part];
  },
});
