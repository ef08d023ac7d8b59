// The id of a constant or class is valid only for the definition that stored it, so a replacement rewrites the stored ids.
// See journal/bugs/n30-stored-classes.md.
import { BriefcaseDecoder } from './briefcase-decoder.js';
import { ConstantConverter } from './constant-converter.js';
import { Attribute, Tag } from './format.js';
import { collectConstantKeys } from './key-scanner.js';

/** @import { Definition } from './definitions.js' */
/** @import { PageStore } from './page-store.js' */
/** @import { Slot } from './slot.js' */

/** Finds the ids to which the replacement would give another meaning. */
class IdScanner extends BriefcaseDecoder {
  hasFoundId = false;

  /** @param {Uint8Array} bytes @param {ConstantConverter} converter */
  constructor(bytes, converter) {
    super(bytes, converter, null);
    this.replacementDecoder = new BriefcaseDecoder(bytes, converter.replacement, null);
  }

  /** @param {number} start */
  hasOutdatedId(start) {
    for (this.position = start; !this.hasFoundId && this.position < this.bytes.length;) this.skipValue();
    return this.hasFoundId;
  }

  /** @param {number} tag */
  skipHeader(tag) {
    const start = this.position;
    if (tag === Tag.ATTRIBUTE) {
      const [expected, actual] = [this, this.replacementDecoder].map((decoder) => {
        decoder.position = start;
        decoder.readCount();
        const attribute = decoder.readByte();
        if (attribute === Attribute.CONSTANT) return decoder.readConstant();
        return attribute === Attribute.PROTOTYPE ? decoder.readPrototype() : undefined;
      });
      if (actual !== expected) this.hasFoundId = true;
      this.position = start;
    }
    return super.skipHeader(tag);
  }
}

/** @type {(store: PageStore, converter: ConstantConverter) => void} */
function decodeOutdatedPages(store, converter) {
  for (const first of store.pages.values().filter((page) => page.previous === null)) {
    first.chain ??= store.readChainHeader(first, converter);
    const { chain } = first;
    if (chain.prototype !== store.readChainHeader(first, store.definition).prototype) chain.invalidatePage(first);
    for (const page of chain.tag === Tag.TYPED_ARRAY ? [] : chain.listPages()) {
      if (new IdScanner(page.bytes, converter).hasOutdatedId(page.entriesPosition)) chain.invalidatePage(page);
    }
  }
}

/** Opens a briefcase that `previous` has stored, if its next commit must rewrite ids. @param {Slot} slot @param {Definition} previous @param {boolean} skipsMigration */
export function convertBriefcase(slot, previous, skipsMigration) {
  const { encoded, store, definition } = slot;
  const converter = new ConstantConverter(previous, definition, skipsMigration, () =>
    collectConstantKeys(encoded, store, previous),
  );
  if (store === null) {
    if (encoded !== null && new IdScanner(encoded, converter).hasOutdatedId(0)) slot.openBriefcase(converter);
    return;
  }
  store.sweepPages();
  store.resolver = converter;
  decodeOutdatedPages(store, converter);
  const isOutdated = store.openChains.length > 0;
  if (isOutdated) {
    slot.openBriefcase();
    slot.storePages();
  }
  store.resolver = definition;
  for (const page of store.pages.values()) page.chain = null;
  if (isOutdated) slot.openBriefcase();
}
