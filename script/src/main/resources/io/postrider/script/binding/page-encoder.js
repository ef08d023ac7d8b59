import { BriefcaseEncoder } from './briefcase-encoder.js';
import { NativeMap } from './collections.js';
import { convertError } from './encoder.js';
import { Tag } from './format.js';
import { PAGE_BYTES, PROTOTYPES_BY_TAG, ROOT_ID } from './page.js';

/** @import { Chain, Page } from './page.js' */
/** @import { PageStore } from './page-store.js' */
/** @typedef {{position: number, referenceCount: number, entryCount: number}} Boundary */

/** A larger object gets pages of its own. */
export const MAX_INLINE_BYTES = 4096;
/** Higher, because a loop over a paged array is much slower than one over an ordinary array. */
const MAX_INLINE_ARRAY_BYTES = 16 << 10;

/** A deeper object gets pages of its own, so that a briefcase has no depth limit, which only a commit could enforce. */
export const MAX_INLINE_DEPTH = 64;
/** How much deeper the objects may nest that cannot be decoded lazily. */
const MAX_UNPAGED_DEPTH = 32;

/** Not below the length of a pooled array, whose buffer is shared. */
const MAX_INSPECTED_LENGTH = 1024;

/** The encoded entries that replace `pages`, with the boundaries at which they are split into pages. */
export class Draft {
  /** @type {unknown[]} The keys of a table's entries. */
  keys = [];

  /** @param {PageEncoder} encoder @param {Chain} chain @param {Page[]} pages */
  constructor(encoder, chain, pages) {
    this.encoder = encoder;
    this.chain = chain;
    this.pages = pages;
    /** @type {Boundary} The end of the last entry. */
    this.end = { position: encoder.output.position, referenceCount: encoder.references.length, entryCount: 0 };
    this.boundaries = [{ ...this.end }];
    this.pageStart = this.end.position;
    this.bufferBytes = encoder.bufferBytes;
    this.followsLargeEntry = false;
    this.canMergeLastPage = false;
  }

  /** A large entry gets a page of its own, so that a change of its neighbors does not rewrite it. */
  endEntry() {
    const { end, encoder } = this;
    const isLarge = encoder.output.position - end.position + encoder.bufferBytes - this.bufferBytes >= PAGE_BYTES;
    if (end.entryCount > 0 && (isLarge || end.position - this.pageStart >= PAGE_BYTES)) {
      this.boundaries.push({ ...end });
      this.pageStart = end.position;
      this.canMergeLastPage = !isLarge && !this.followsLargeEntry;
      encoder.checkSize(0);
    }
    this.followsLargeEntry = isLarge;
    this.bufferBytes = encoder.bufferBytes;
    this.endEntries(1);
  }

  /** Adds `count` entries to the current page, whatever its size. @param {number} count */
  endEntries(count) {
    const { end, encoder } = this;
    end.position = encoder.output.position;
    end.referenceCount = encoder.references.length;
    end.entryCount += count;
  }

  /** Returns the start of each page and the end of the last. A page that has grown slightly is not split. */
  listBoundaries() {
    const mergesLastPage = this.canMergeLastPage && this.end.position - this.pageStart < PAGE_BYTES / 2;
    return [...(mergesLastPage ? this.boundaries.slice(0, -1) : this.boundaries), this.end];
  }
}

/** Encodes the pages that runs have used. An object that is large or occurs twice is given pages of its own. */
export class PageEncoder extends BriefcaseEncoder {
  /** @type {PageStore} Set before each use. */
  store = /** @type {any} */ (null);
  /** @type {Draft[]} */
  drafts = [];
  /** @type {number[]} The page references in the output. */
  references = [];
  /** The size of the buffers among those. They count as part of their entries, because they are decoded with them. */
  bufferBytes = 0;
  /** @type {ArrayBufferView[]} The typed arrays that are written as if they had no named property. */
  uninspectedArrays = [];
  /** @type {Set<Chain>} The chains that this pass drafts if it reaches them. */
  pendingChains = new Set();

  /** Fills `drafts`. The pass is repeated if it gave pages to an object, which it had already written. @param {PageStore} store */
  draftOpenChains(store) {
    this.store = store;
    this.definition = store.definition;
    try {
      for (let chainCount = 0; chainCount < store.openChains.length;) {
        chainCount = store.openChains.length;
        this.discardDrafts();
        this.positions = new NativeMap();
        this.pendingChains = new Set(store.openChains);
        const reachedIds = new Set([ROOT_ID]);
        for (const id of reachedIds) this.draftReachedChain(id, reachedIds);
        if (chainCount === store.openChains.length && store.hasEncodedReferrer(this.pendingChains))
          this.followEncodedPages(reachedIds);
      }
    } catch (error) {
      throw convertError(error, (this.drafts.at(-1)?.chain.depth ?? 0) > 1 ? 'briefcase[...]' : 'briefcase');
    }
  }

  /** @param {number} id @param {Set<number>} reachedIds Gets the ids to which the draft refers. */
  draftReachedChain(id, reachedIds) {
    const { chain } = this.store.getPage(id);
    if (chain === null || !this.pendingChains.delete(chain)) return;
    const start = this.references.length;
    this.draftChain(chain);
    for (let index = start; index < this.references.length; index++) reachedIds.add(this.references[index]);
  }

  /** @param {Set<number>} reachedIds */
  followEncodedPages(reachedIds) {
    const decodedPages = new Set(this.store.openChains.flatMap((chain) => chain.listDecodedPages()));
    for (const id of reachedIds) {
      this.draftReachedChain(id, reachedIds);
      for (let page = /** @type {Page | null} */ (this.store.getPage(id)); page !== null; page = page.next) {
        if (!decodedPages.has(page)) for (const referencedId of page.references) reachedIds.add(referencedId);
      }
    }
  }

  /** The pages of a container have no room for named properties, so one that gets some becomes a single entry. @param {Chain} chain */
  draftChain(chain) {
    const isProxy =
      chain.materialized === null &&
      (chain.tag === Tag.ARRAY || chain.tag === Tag.OBJECT || chain.tag === Tag.NULL_PROTOTYPE_OBJECT);
    if (chain.tag !== Tag.NULL && !isProxy && this.chooseTag(chain.value) === Tag.NULL) chain.draftSingleEntry(this);
    else chain.draftPages(this);
  }

  /** This only bounds the work, so it leaves room for page references. @param {number} additionalBytes */
  checkSize(additionalBytes) {
    super.checkSize(additionalBytes - PAGE_BYTES);
  }

  /** @param {number} depth @param {number} entryCount */
  checkContainer(depth, entryCount) {
    if (depth > MAX_INLINE_DEPTH + MAX_UNPAGED_DEPTH)
      throw new RangeError(
        `briefcase nests more than ${MAX_UNPAGED_DEPTH} errors or collections with named properties`,
      );
    this.checkSize(entryCount);
  }

  /** @param {number} valueBytes */
  checkStoreSize(valueBytes) {
    super.checkSize(valueBytes);
  }

  discardDrafts() {
    this.output.reset();
    this.positions = null;
    this.drafts = [];
    this.references = [];
    this.bufferBytes = 0;
    this.isInPrivateProperty = false;
    this.uninspectedArrays = [];
    this.pendingChains.clear();
  }

  /** @param {Chain} chain @param {Page[]} pages */
  beginDraft(chain, pages) {
    const draft = new Draft(this, chain, pages);
    this.drafts.push(draft);
    return draft;
  }

  /** @param {any} object @param {number} depth */
  writeObject(object, depth) {
    let chain = this.store.chainsByValue.get(object);
    if (chain === undefined) {
      const isShared = this.positions?.has(object);
      const isPlain = !isShared && this.isPlainObject(object);
      if (!isShared && !isPlain && this.writeConstant(object)) return;
      const isDeep = depth > MAX_INLINE_DEPTH && this.chooseTag(object) !== Tag.NULL;
      if (!isShared && !isDeep && this.tryWriteInline(object, depth, isPlain)) return;
      const tag = this.chooseTag(object);
      // A single entry is decoded together with its referrer, so its depth continues.
      const chainDepth = tag === Tag.NULL ? depth : Math.min(depth, 2);
      chain = this.store.chainsByValue.get(object) ?? this.store.addObject(object, tag, chainDepth);
      // Otherwise a long list would need a pass for each part.
      if (isDeep && !isShared) this.pendingChains.add(chain);
    }
    chain.depth = Math.min(chain.depth, depth);
    this.output.writeHeader(Tag.PAGE_REFERENCE, chain.first.id);
    this.references.push(chain.first.id);
    if (object instanceof ArrayBuffer) this.bufferBytes += object.byteLength;
    else if (ArrayBuffer.isView(object)) this.bufferBytes += object.buffer.byteLength;
  }

  /** Returns false, and writes nothing, if `object` is too large. @param {any} object @param {number} depth @param {boolean} isPlain */
  tryWriteInline(object, depth, isPlain) {
    const isArray = Array.isArray(object);
    const maxBytes = isArray ? MAX_INLINE_ARRAY_BYTES : MAX_INLINE_BYTES;
    const isCollection = !isPlain && (object instanceof Map || object instanceof Set);
    if ((isArray && object.length > maxBytes) || (isCollection && object.size > maxBytes)) return false;
    const start = this.output.position;
    const { bufferBytes } = this;
    if (isPlain) this.writePlainObject(object, depth);
    else this.writeInline(object, depth);
    if (ArrayBuffer.isView(object) || this.output.position - start + this.bufferBytes - bufferBytes <= maxBytes)
      return true;
    this.bufferBytes = bufferBytes;
    this.output.position = start;
    return false;
  }

  /** Returns Tag.NULL for an object that is stored as a single entry. @param {object} object @returns {number} */
  chooseTag(object) {
    const base = this.inspectObject(object);
    if (this.listNamedKeys(object, base).length > 0) return Tag.NULL;
    for (const [tag, prototype] of PROTOTYPES_BY_TAG) if (prototype === base) return tag;
    return Tag.NULL;
  }

  /** The store inspects a long array later, which detaches its buffer. @param {any} array */
  hasNamedProperty(array) {
    const { code } = this.definition;
    if (
      array.length <= MAX_INSPECTED_LENGTH ||
      code.addsPropertiesToTypedArrays ||
      code.moduleBuffers.has(array.buffer) ||
      this.definition.findTableOfObject(array.buffer) !== undefined
    )
      return Object.values(array).length > array.length;
    this.uninspectedArrays.push(array);
    return false;
  }

  /** @param {ArrayBuffer} buffer */
  canEmbedBuffer(buffer) {
    return (
      buffer.byteLength < MAX_INLINE_BYTES && !this.store.chainsByValue.has(buffer) && super.canEmbedBuffer(buffer)
    );
  }
}
