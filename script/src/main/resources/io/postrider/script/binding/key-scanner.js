// Finds the constants that an encoded briefcase uses as keys of a Map or Set.
import { BriefcaseDecoder } from './briefcase-decoder.js';
import { Attribute, Tag } from './format.js';

/** @import { Definition } from './definitions.js' */
/** @import { PageStore } from './page-store.js' */

class KeyScanner extends BriefcaseDecoder {
  /** @param {Set<unknown>} keys @param {number} containerTag @param {number} valueCount */
  collectKeys(keys, containerTag, valueCount) {
    for (let index = 0; index < valueCount && this.position < this.bytes.length; index++) {
      const tag = this.readByte();
      const start = this.position;
      const isKey = containerTag === Tag.SET || (containerTag === Tag.MAP && index % 2 === 0);
      if (isKey && tag === Tag.ATTRIBUTE && this.readCount() > 0 && this.readByte() === Attribute.CONSTANT)
        keys.add(this.readConstant());
      this.position = start;
      if (tag === Tag.LATIN1) this.skipContent();
      else if (tag < Tag.SMALL_INTEGER) this.collectKeys(keys, tag, this.skipHeader(tag));
    }
  }
}

/** @param {Uint8Array | null} encoded @param {PageStore | null} store @param {Definition} definition The one that stored the briefcase. */
export function collectConstantKeys(encoded, store, definition) {
  const keys = new Set();
  if (encoded !== null) new KeyScanner(encoded, definition, null).collectKeys(keys, Tag.NULL, 1);
  for (const first of store?.pages.values().filter((page) => page.previous === null) ?? []) {
    const chain = /** @type {PageStore} */ (store).readChainHeader(first, definition);
    for (const page of chain.tag === Tag.TYPED_ARRAY ? [] : chain.listPages()) {
      const scanner = new KeyScanner(page.bytes, definition, null);
      scanner.position = page.entriesPosition;
      scanner.collectKeys(keys, chain.tag, Number.POSITIVE_INFINITY);
    }
  }
  return keys;
}
