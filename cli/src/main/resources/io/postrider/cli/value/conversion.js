// The JavaScript side of PolyglotEncoder.java and PolyglotDecoder.java.
({
  hasElement: Object.hasOwn,

  /** Copies a Java ByteBuffer; `set` is the only method that does so in bulk. @param {any} byteBuffer */
  createBuffer(byteBuffer) {
    const source = new Uint8Array(new ArrayBuffer(byteBuffer));
    const copy = new Uint8Array(source.length);
    copy.set(source);
    return copy.buffer;
  },

  /** @param {Map<unknown, unknown> | Set<unknown>} collection */
  listElements: (collection) => (collection instanceof Map ? [...collection].flat() : [...collection]),
});
