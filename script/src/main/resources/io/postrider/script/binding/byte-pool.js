// V8 needs 2 us to allocate a buffer of more than 64 bytes, which is ten times the cost of a run. So the byte arrays of
// bodies share buffers if the handler's code cannot tell the difference. See journal/design/v8-engine.md.
import { Decoder } from './decoder.js';

const MAX_ON_HEAP_BYTES = 64;
const MAX_POOLED_BYTES = 1024;
const POOL_BYTES = 8192;

/** Matches code that could observe a shared buffer. */
export const BUFFER_ACCESS = /buffer|byteOffset|subarray/;

const TYPED_ARRAY_PROTOTYPE = Object.getPrototypeOf(Uint8Array.prototype);
const getBuffer = /** @type {() => ArrayBuffer} */ (
  Object.getOwnPropertyDescriptor(TYPED_ARRAY_PROTOTYPE, 'buffer')?.get
);

/** @type {WeakSet<ArrayBuffer>} */
const pools = new WeakSet();

/** @type {(bytes: Uint8Array) => boolean} */
export const isPooled = (bytes) => pools.has(getBuffer.call(bytes));

/** @type {(view: ArrayBufferView) => ArrayBufferLike} Also returns a pool. */
export const getArrayBuffer = (view) => (view instanceof DataView ? view.buffer : getBuffer.call(view));

/** Keeps a computed property name from reaching the bodies of other groups. */
export function hidePools() {
  Object.defineProperty(TYPED_ARRAY_PROTOTYPE, 'buffer', {
    get() {
      if (isPooled(this))
        throw new TypeError("write .buffer, and not a computed name, to get the buffer of a body's bytes");
      return getBuffer.call(this);
    },
  });
}

export class BodyDecoder extends Decoder {
  usesPool = false;
  poolBuffer = new ArrayBuffer(0);
  pool = new DataView(this.poolBuffer);
  poolPosition = POOL_BYTES;

  readUint8Array() {
    const lengthPosition = this.position;
    const length = this.readCount();
    if (length <= MAX_ON_HEAP_BYTES || length > MAX_POOLED_BYTES || !this.usesPool) {
      this.position = lengthPosition;
      return this.readBytes();
    }
    if (this.poolPosition + length > POOL_BYTES) this.replacePool();
    const { view, position, pool, poolPosition } = this;
    for (let offset = 0; offset < length - 4; offset += 4) {
      pool.setInt32(poolPosition + offset, view.getInt32(position + offset, true), true);
    }
    pool.setInt32(poolPosition + length - 4, view.getInt32(position + length - 4, true), true);
    this.position += length;
    this.poolPosition += length;
    return new Uint8Array(this.poolBuffer, poolPosition, length);
  }

  replacePool() {
    const buffer = new ArrayBuffer(POOL_BYTES);
    pools.add(buffer);
    this.pool = new DataView(buffer);
    this.poolBuffer = buffer;
    this.poolPosition = 0;
  }
}
