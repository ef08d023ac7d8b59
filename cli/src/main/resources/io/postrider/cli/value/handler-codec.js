// The codec of the handler engine, for ScriptCodec.java. ModuleFileSystem.java serves these paths from the class path.
import { Decoder } from '/<postrider>/io/postrider/script/binding/decoder.js';
import { Encoder } from '/<postrider>/io/postrider/script/binding/encoder.js';

/** @param {number} maxBytes @param {number} maxDepth */
(maxBytes, maxDepth) => {
  const encoder = new Encoder(maxBytes, maxDepth);
  return {
    /** @param {ArrayBuffer} buffer */
    decode: (buffer) => new Decoder(new Uint8Array(buffer)).decode(0, buffer.byteLength),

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
