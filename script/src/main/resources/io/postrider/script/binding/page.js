// PagedBriefcase.java documents the stored form of a page.
import { BriefcaseDecoder } from './briefcase-decoder.js';
import { getIntegrity } from './briefcase-encoder.js';
import { Integrity, Tag } from './format.js';
import { ENCODED, PartialPage } from './partial-page.js';

/** @import { Draft, PageEncoder } from './page-encoder.js' */
/** @import { PageStore } from './page-store.js' */

export const ROOT_ID = 0;
export const NO_BYTES = new Uint8Array(0);
/** @type {readonly number[]} */
export const NO_REFERENCES = [];

/** @type {Map<number, object | null>} The built-in prototype of each kind of object whose entries are paged. */
export const PROTOTYPES_BY_TAG = new Map(
  /** @type {[number, object | null][]} */ ([
    [Tag.OBJECT, Object.prototype],
    [Tag.NULL_PROTOTYPE_OBJECT, null],
    [Tag.ARRAY, Array.prototype],
    [Tag.MAP, Map.prototype],
    [Tag.SET, Set.prototype],
    [Tag.TYPED_ARRAY, ArrayBuffer.prototype],
  ]),
);

/** Consecutive entries of one object. */
export class Page {
  /** @type {Uint8Array} The committed form. */
  bytes = NO_BYTES;
  isCommitted = false;
  entriesPosition = 0;
  entryCount = 0;
  /** The ids of the first pages of the objects to which the committed entries refer. */
  references = NO_REFERENCES;
  /** @type {Page | null} */
  previous = null;
  /** @type {Page | null} */
  next = null;
  /** @type {any} The decoded entries, if a run has used the page since the last commit. */
  content = null;
  /** @type {PartialPage | null} Takes the place of `content` while runs have used only some entries. */
  partial = null;
  /** In a first page: how many committed entries refer to the object. */
  referenceCount = 0;
  /** @type {Chain | null} In a first page, once the object has been used. */
  chain = null;

  /** @param {number} id */
  constructor(id) {
    this.id = id;
  }
}

/** The pages of one object that is large or has several referrers. This class holds the object as a single entry. */
export class Chain {
  /** @type {any} What handlers see. It is valid while `isOpen`, which ends at the next commit. */
  value = null;
  isOpen = false;
  isSingleEntry = false;
  /** @type {any} An ordinary object that holds all entries, and that replaces all pages at the next commit. */
  materialized = null;
  /** @type {BriefcaseDecoder | null} */
  activeDecoder = null;
  /** @type {number} */
  integrity = Integrity.EXTENSIBLE;

  /** @param {PageStore} store @param {Page} first @param {number} tag @param {number} depth */
  constructor(store, first, tag, depth) {
    this.store = store;
    this.first = first;
    this.tag = tag;
    this.depth = depth;
    this.prototype = PROTOTYPES_BY_TAG.get(tag) ?? null;
    this.last = first;
    while (this.last.next !== null) this.last = this.last.next;
  }

  getValue() {
    // A single entry can refer to itself while it is decoded. It is the first target, unless it is a view of that one.
    const targets = this.activeDecoder?.targets;
    if (targets) return targets.get(Math.min(...targets.keys().take(2)));
    if (!this.isOpen) this.store.addOpenChain(this, this.createValue());
    return this.value;
  }

  /** @returns {any} */
  createValue() {
    const decoder = this.createDecoder(this.first);
    decoder.targets = new Map();
    this.activeDecoder = decoder;
    try {
      this.materialized = decoder.readValue(0);
      return this.materialized;
    } finally {
      this.activeDecoder = null;
    }
  }

  /** @param {Page} page */
  createDecoder(page) {
    const decoder = new BriefcaseDecoder(page.bytes, this.store.resolver, this.store);
    decoder.position = page.entriesPosition;
    return decoder;
  }

  listPages() {
    const pages = [];
    for (let page = /** @type {Page | null} */ (this.first); page !== null; page = page.next) pages.push(page);
    return pages;
  }

  /** Returns the pages whose entries runs may have changed. */
  listDecodedPages() {
    return this.listPages();
  }

  /** Makes the next commit encode `page` again. @param {Page} page */
  invalidatePage(page) {
    this.getValue();
  }

  /** Completes a value that was created while `store.isEager`. */
  decodeAllPages() {}

  /** Encodes all that may have changed. @param {PageEncoder} encoder */
  draftPages(encoder) {
    this.draftSingleEntry(encoder);
  }

  /** @param {PageEncoder} encoder */
  draftSingleEntry(encoder) {
    this.isSingleEntry = true;
    const draft = encoder.beginDraft(this, this.listPages());
    encoder.writeInline(this.value, this.depth);
    draft.endEntry();
  }

  /** Checks `value`, and returns whether its integrity level or prototype has changed. @param {PageEncoder} encoder */
  hasNewAttributes(encoder) {
    encoder.inspectObject(this.value);
    return getIntegrity(this.value) !== this.integrity || Object.getPrototypeOf(this.value) !== this.prototype;
  }

  /** Starts a draft that replaces all pages by the materialized object. @param {PageEncoder} encoder */
  beginCompleteDraft(encoder) {
    if (encoder.inspectObject(this.materialized) !== PROTOTYPES_BY_TAG.get(this.tag))
      this.tag = encoder.chooseTag(this.materialized);
    this.integrity = getIntegrity(this.materialized);
    this.prototype = Object.getPrototypeOf(this.materialized);
    return encoder.beginDraft(this, this.listPages());
  }

  /** Is told that a commit has stored the entries with `keys` in `page`. @param {Page} page @param {unknown[]} keys */
  recordKeys(page, keys) {}

  /** @param {Page} previous */
  insertPage(previous) {
    const page = this.store.createPage();
    this.linkPages(page, previous.next);
    this.linkPages(previous, page);
    return page;
  }

  /** @param {Page} page @param {Page | null} next */
  linkPages(page, next) {
    this.store.relinkedPages.add(page);
    page.next = next;
    if (next === null) this.last = page;
    else next.previous = page;
  }

  close() {
    // A container that has become a single entry needs a chain of another class.
    if (this.isSingleEntry) this.first.chain = null;
    this.value = null;
    this.materialized = null;
    this.isOpen = false;
  }
}

/** The page that holds `ctx.briefcase`. */
export class RootChain extends Chain {
  createValue() {
    return this.createDecoder(this.first).decode(this.first.entriesPosition, this.first.bytes.length);
  }

  /** @param {PageEncoder} encoder */
  draftPages(encoder) {
    const draft = encoder.beginDraft(this, [this.first]);
    encoder.writeValue(this.value, 0);
    draft.endEntry();
  }
}

/** @type {(view: DataView, position: number, page: Page) => boolean} */
function hasBlockAt(view, position, page) {
  const block = new DataView(page.bytes.buffer, page.entriesPosition);
  const { byteLength } = block;
  let difference = 0;
  let offset = 0;
  for (; offset + 4 <= byteLength; offset += 4)
    difference |= view.getInt32(position + offset, true) ^ block.getInt32(offset, true);
  for (; offset < byteLength; offset++) difference |= view.getUint8(position + offset) ^ block.getUint8(offset);
  return difference === 0;
}

/** An ArrayBuffer. Writes to it cannot be observed, so a commit compares all of its pages. */
export class BufferChain extends Chain {
  static BLOCK_BYTES = 4096;
  /** @type {ArrayBuffer | null} Once decoded, the buffer outlasts commits: it refers to no other object. */
  buffer = null;

  createValue() {
    this.buffer ??= this.store.restoreAttributes(this, this.joinBlocks());
    return this.buffer;
  }

  invalidatePage() {
    this.getValue();
    this.buffer = null;
  }

  joinBlocks() {
    const blocks = this.listPages().map((page) => page.bytes.subarray(page.entriesPosition));
    const bytes = new Uint8Array(blocks.reduce((sum, block) => sum + block.length, 0));
    let position = 0;
    for (const block of blocks) {
      bytes.set(block, position);
      position += block.length;
    }
    return bytes.buffer;
  }

  /** @param {PageEncoder} encoder */
  draftPages(encoder) {
    const { value: buffer } = this;
    encoder.checkBuffer(buffer);
    this.materialized = buffer;
    /** @type {(draft: Draft, position: number) => void} */
    const writeBlock = (draft, position) => {
      encoder.output.writeRaw(new Uint8Array(buffer).subarray(position, position + BufferChain.BLOCK_BYTES));
      draft.endEntry();
    };
    if (this.buffer === null || this.hasNewAttributes(encoder)) {
      const draft = this.beginCompleteDraft(encoder);
      encoder.checkSize(buffer.byteLength);
      for (let position = 0; position < buffer.byteLength; position += BufferChain.BLOCK_BYTES)
        writeBlock(draft, position);
      return;
    }
    const view = new DataView(buffer);
    this.listPages().forEach((page, index) => {
      const position = index * BufferChain.BLOCK_BYTES;
      if (!hasBlockAt(view, position, page)) writeBlock(encoder.beginDraft(this, [page]), position);
    });
  }
}

/** A container that decodes a page when a run first needs one of its entries. */
export class LazyChain extends Chain {
  /** @type {Page[]} */
  loadedPages = [];
  /** @type {PartialPage[]} Includes those whose pages have been loaded since. */
  partialPages = [];

  /** @param {BriefcaseDecoder} decoder @param {Page} page @returns {any} */
  decodeEntries(decoder, page) {}

  /** Returns the entries of `page`. @param {Page} page */
  loadPage(page) {
    if (page.content === null) {
      const decoder = this.createDecoder(page);
      const content = decoder.readWithReferences(() => this.decodeEntries(decoder, page));
      this.loadedPages.push(page);
      page.content = content;
      const { partial } = page;
      page.partial = null;
      partial?.values.forEach((value, index) => {
        if (value === ENCODED) return;
        if (this.tag === Tag.ARRAY) content[index] = value;
        else content.set(partial.keys[index], value);
      });
    }
    return page.content;
  }

  /**
   * Returns null if the caller must load all of `page`. That is cheaper once runs have used it as often as it has entries, and
   * lets the commit split a page that has grown.
   * @param {Page} page
   */
  findPartialPage(page) {
    if (page.content !== null) return null;
    if (page.partial !== null) return ++page.partial.useCount < page.entryCount ? page.partial : null;
    const byteCount = page.bytes.length - page.entriesPosition;
    if (
      page.references.length > 0 ||
      byteCount > 2 * PAGE_BYTES ||
      byteCount < MIN_PARTIAL_ENTRY_BYTES * page.entryCount
    )
      return null;
    const partial = new PartialPage(page, this.createDecoder(page));
    if (page.entryCount < 2 || !partial.tryIndexEntries(this.tag !== Tag.ARRAY)) return null;
    this.partialPages.push(partial);
    page.partial = partial;
    return partial;
  }

  listPartialPages() {
    return this.partialPages.filter((partial) => partial.page.content === null);
  }

  listDecodedPages() {
    return this.materialized === null ? this.loadedPages : this.listPages();
  }

  /** @param {Page} page */
  invalidatePage(page) {
    this.getValue();
    this.loadPage(page);
  }

  decodeAllPages() {
    for (const page of this.listPages()) this.loadPage(page);
    if (this.materialized === null) return;
    this.copyEntries(this.materialized);
    this.store.restoreAttributes(this, this.materialized);
  }

  /** @param {any} target */
  copyEntries(target) {}

  /** Returns the page to which new entries are appended. */
  getAppendPage() {
    return this.last.content === null && this.last.bytes.length >= PAGE_BYTES ? this.insertPage(this.last) : this.last;
  }

  close() {
    for (const page of this.loadedPages) page.content = null;
    for (const { page } of this.partialPages) page.partial = null;
    this.loadedPages = [];
    this.partialPages = [];
    super.close();
  }
}

/** Skipping a number takes as long as decoding it. */
const MIN_PARTIAL_ENTRY_BYTES = 10;

/** The size at which a page is full. */
export const PAGE_BYTES = 1024;
