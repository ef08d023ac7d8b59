// TextEncoder and TextDecoder, which belong to the web platform and not to V8. The worker's JVM does the conversions.
import { createString } from './byte-reader.js';
import { host } from './control.js';

/** @type {Record<string, string>} */
const ENCODINGS_BY_LABEL = {
  'utf-8': 'utf-8',
  utf8: 'utf-8',
  'unicode-1-1-utf-8': 'utf-8',
  'utf-16': 'utf-16le',
  'utf-16le': 'utf-16le',
  'utf-16be': 'utf-16be',
};

/** @type {(text: string) => boolean} */
function isAscii(text) {
  let codeBits = 0;
  for (let index = 0; index < text.length; index++) codeBits |= text.charCodeAt(index);
  return codeBits < 128;
}

/** @type {(bytes: Uint8Array, start: number, length: number) => string} */
export function decodeUtf8(bytes, start, length) {
  const binary = createString(bytes, start, length);
  return isAscii(binary) ? binary : /** @type {string} */ (host.decodeText(binary, 'utf-8', false, true)).slice(1);
}

export class TextEncoder {
  get encoding() {
    return 'utf-8';
  }

  encode(input = '') {
    const text = `${input}`;
    const binary = isAscii(text) ? text : host.encodeText(text.toWellFormed());
    const bytes = new Uint8Array(binary.length);
    for (let index = 0; index < binary.length; index++) bytes[index] = binary.charCodeAt(index);
    return bytes;
  }

  /** @param {string} input @param {Uint8Array} destination */
  encodeInto(input, destination) {
    const bytes = this.encode(input);
    let written = Math.min(bytes.length, destination.length);
    while (written < bytes.length && (bytes[written] & 0xc0) === 0x80) written--;
    destination.set(bytes.subarray(0, written));
    return { read: decodeUtf8(bytes, 0, written).length, written };
  }
}

/** @type {Map<TextDecoder, () => boolean>} Resets each decoder that the run has used for a stream, and returns whether that drops bytes. */
const resetsByDecoder = new Map();

/** Must follow the evaluation of modules, whose decoders start each run in their current state. */
export function keepDecoderStates() {
  resetsByDecoder.clear();
}

/** Must follow every run. Returns whether one of `moduleObjects` was left inside a character. @param {Map<object, boolean>} [moduleObjects] */
export function resetDecoders(moduleObjects) {
  if (resetsByDecoder.size === 0) return false;
  let hasDroppedBytes = false;
  for (const [decoder, reset] of resetsByDecoder) if (reset() && moduleObjects?.has(decoder)) hasDroppedBytes = true;
  resetsByDecoder.clear();
  return hasDroppedBytes;
}

export class TextDecoder {
  #encoding;
  #fatal;
  #ignoreBOM;
  /** The bytes of an incomplete character in a stream. */
  #pending = '';
  #hasOutput = false;

  constructor(label = 'utf-8', { fatal = false, ignoreBOM = false } = {}) {
    const key = `${label}`.trim().toLowerCase();
    if (!Object.hasOwn(ENCODINGS_BY_LABEL, key))
      throw new RangeError(`encoding is '${label}'; expected utf-8, utf-16le or utf-16be`);
    this.#encoding = ENCODINGS_BY_LABEL[key];
    this.#fatal = Boolean(fatal);
    this.#ignoreBOM = Boolean(ignoreBOM);
  }

  get encoding() {
    return this.#encoding;
  }

  get fatal() {
    return this.#fatal;
  }

  get ignoreBOM() {
    return this.#ignoreBOM;
  }

  /** @param {ArrayBuffer | ArrayBufferView} input */
  decode(input = new Uint8Array(0), { stream = false } = {}) {
    if (!ArrayBuffer.isView(input) && !(input instanceof ArrayBuffer))
      throw new TypeError('input must be an ArrayBuffer or a view of one');
    const view = /** @type {any} */ (input);
    const bytes =
      input instanceof Uint8Array ? input : new Uint8Array(view.buffer ?? view, view.byteOffset, view.byteLength);
    if ((stream || this.#pending !== '' || this.#hasOutput) && !resetsByDecoder.has(this)) this.#saveState();
    const binary = this.#pending + createString(bytes, 0, bytes.length);
    let text = binary;
    this.#pending = '';
    if (this.#encoding !== 'utf-8' || !isAscii(binary)) {
      const result = host.decodeText(binary, this.#encoding, this.#fatal, !stream);
      if (result === null) throw new TypeError(`input is not valid ${this.#encoding}`);
      this.#pending = binary.slice(binary.length - result.charCodeAt(0));
      text = result.slice(1);
    }
    const skipsMark = !this.#hasOutput && !this.#ignoreBOM && text.startsWith('\ufeff');
    this.#hasOutput = stream && (this.#hasOutput || text !== '');
    return skipsMark ? text.slice(1) : text;
  }

  #saveState() {
    const pending = this.#pending;
    const hasOutput = this.#hasOutput;
    resetsByDecoder.set(this, () => {
      const dropsBytes = this.#pending !== '' && this.#pending !== pending;
      this.#pending = pending;
      this.#hasOutput = hasOutput;
      return dropsBytes;
    });
  }
}
