// The JavaScript side of PolyglotEncoder.java and PolyglotDecoder.java.
({
  hasElement: Object.hasOwn,

  /** @param {Map<unknown, unknown> | Set<unknown>} collection */
  listElements: (collection) => (collection instanceof Map ? [...collection].flat() : [...collection]),

  /** @param {number} byteCount */
  createBuffer: (byteCount) => new ArrayBuffer(byteCount),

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
