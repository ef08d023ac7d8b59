// A run that uses one entry of a page would otherwise decode and encode dozens. See journal/design/partial-pages.md.
import { Tag } from './format.js';

/** @import { BriefcaseDecoder } from './briefcase-decoder.js' */
/** @import { Page } from './page.js' */
/** @import { Draft } from './page-encoder.js' */

/** Stands for a value that no run has used. */
export const ENCODED = Symbol('encoded');

/** The used entries of a page, until the next commit. That commit copies the bytes of the others. */
export class PartialPage {
  /** @type {unknown[]} Empty for an array. */
  keys = [];
  /** @type {number[]} The position of each entry, and the end of the last. */
  positions = [];
  useCount = 0;

  /** @param {Page} page @param {BriefcaseDecoder} decoder */
  constructor(page, decoder) {
    this.page = page;
    this.decoder = decoder;
    /** @type {unknown[]} */
    this.values = new Array(page.entryCount).fill(ENCODED);
  }

  /** Returns false if an entry depends on another, is a hole, or has an object as its key. @param {boolean} hasKeys */
  tryIndexEntries(hasKeys) {
    const { decoder, positions } = this;
    for (let count = this.values.length; count > 0; count--) {
      const tag = decoder.bytes[decoder.position];
      positions.push(decoder.position);
      if (hasKeys ? tag > Tag.UTF16 && tag < Tag.SMALL_INTEGER : tag === Tag.HOLE) return false;
      if (hasKeys) this.keys.push(decoder.readValue(0));
      decoder.skipValue();
    }
    positions.push(decoder.position);
    return !decoder.hasSkippedReference && decoder.position === decoder.bytes.length;
  }

  /** @param {number} index */
  loadValue(index) {
    const { decoder, values } = this;
    if (values[index] === ENCODED) {
      decoder.position = this.positions[index];
      if (this.keys.length > 0) decoder.skipValue();
      values[index] = decoder.readValue(0);
    }
    return values[index];
  }

  /** @param {Draft} draft @param {(index: number) => void} writeEntry */
  draftEntries(draft, writeEntry) {
    const { values, positions } = this;
    const { output } = draft.encoder;
    const { bytes } = this.decoder;
    let start = positions[0];
    for (let index = 0; index < values.length; index++) {
      if (values[index] === ENCODED) continue;
      if (start < positions[index]) output.writeRaw(bytes.subarray(start, positions[index]));
      writeEntry(index);
      start = positions[index + 1];
    }
    output.writeRaw(bytes.subarray(start));
    draft.endEntries(values.length);
  }
}
