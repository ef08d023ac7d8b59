// A large briefcase stays encoded, in pages. Runs decode the pages that they use, and a commit encodes those again,
// reports the ones that differ, and drops all decoded objects. See journal/design/paged-briefcases.md.
import { applyIntegrity, BriefcaseDecoder } from './briefcase-decoder.js';
import { ByteReader } from './byte-reader.js';
import { ByteWriter, hasBytesAt } from './byte-writer.js';
import { NativeMap } from './collections.js';
import { Attribute, Integrity, Tag } from './format.js';
import { BufferChain, Chain, NO_BYTES, NO_REFERENCES, Page, PROTOTYPES_BY_TAG, ROOT_ID, RootChain } from './page.js';
import { PagedArray } from './paged-array.js';
import { PagedTable } from './paged-table.js';

/** @import { IdResolver } from './briefcase-decoder.js' */
/** @import { Definition } from './definitions.js' */
/** @import { Boundary, Draft, PageEncoder } from './page-encoder.js' */

/** The briefcase is lost, but a commit of the same runs would succeed. */
export const REPEAT_RUNS = Symbol('repeat runs');

/** The root page stands for the tag and count of the outermost value. */
const ROOT_HEADER_BYTES = 4;
const NEXT_ID_POSITION = 1;
const record = new ByteWriter();

export class PageStore {
  /** @type {Map<number, Page>} */
  pages = new NativeMap();
  /** @type {Chain[]} The chains that runs have used since the last commit. */
  openChains = [];
  /** @type {Map<object, Chain>} */
  chainsByValue = new NativeMap();
  /** @type {Set<Page>} */
  relinkedPages = new Set();
  /** @type {Set<Page>} The pages that the next commit changes or deletes. */
  changedPages = new Set();
  isCommitted = false;
  /** Whether all pages are decoded before a run, and objects and arrays are ordinary ones. */
  isEager = false;
  nextId = ROOT_ID;
  byteCount = 0;
  /** About the size of the briefcase as one value, which maxBriefcaseBytes limits. */
  valueBytes = 0;
  /** A sweep visits every page, so it follows only commits that have written half as much. */
  bytesSinceSweep = 0;

  /** @param {Definition} definition */
  constructor(definition) {
    this.definition = definition;
    /** @type {IdResolver} */
    this.resolver = definition;
  }

  /** Reads a count, and an id and bytes for each page. @param {ByteReader} input */
  loadPages(input) {
    this.isCommitted = true;
    const nextIds = [];
    for (let count = input.readVarInt(); count > 0; count--) {
      const page = new Page(input.readVarInt());
      const reader = new ByteReader(input.readBytes());
      reader.position = NEXT_ID_POSITION;
      nextIds.push(reader.readInt());
      const referenceCount = reader.readVarInt();
      if (referenceCount > 0) page.references = Array.from({ length: referenceCount }, () => reader.readVarInt());
      page.entryCount = reader.readVarInt();
      page.entriesPosition = reader.readVarInt() + reader.position;
      page.bytes = reader.bytes;
      page.isCommitted = true;
      this.pages.set(page.id, page);
      this.countBytes(page, 1);
    }
    let index = 0;
    for (const page of this.pages.values()) {
      for (const id of page.references) this.getPage(id).referenceCount++;
      const nextId = nextIds[index++];
      if (nextId !== ROOT_ID) {
        page.next = this.getPage(nextId);
        page.next.previous = page;
      }
    }
  }

  /** @param {Page} page @param {number} sign */
  countBytes(page, sign) {
    if (page.bytes.length === 0) return;
    this.byteCount += sign * page.bytes.length;
    this.valueBytes += sign * (page.id === ROOT_ID ? ROOT_HEADER_BYTES : page.bytes.length - page.entriesPosition);
  }

  /** @param {number} id */
  getPage(id) {
    return /** @type {Page} */ (this.pages.get(id));
  }

  createPage() {
    while (this.pages.has(this.nextId)) this.nextId = (this.nextId + 1) % 2 ** 30;
    const page = new Page(this.nextId++);
    this.pages.set(page.id, page);
    return page;
  }

  /** @param {boolean} isEager */
  openRoot(isEager) {
    this.isEager = isEager;
    const root = this.openObject(ROOT_ID);
    // The iteration includes the chains that it opens.
    if (isEager) for (const chain of this.openChains) chain.decodeAllPages();
    return root;
  }

  /** Returns the object whose first page has `id`. @param {number} id */
  openObject(id) {
    const page = this.getPage(id);
    page.chain ??= this.readChainHeader(page, this.resolver);
    return page.chain.getValue();
  }

  /** @param {Page} first @param {IdResolver} resolver */
  readChainHeader(first, resolver) {
    const decoder = new BriefcaseDecoder(first.bytes, resolver, this);
    decoder.position = NEXT_ID_POSITION + 4;
    for (let count = decoder.readVarInt() + 2; count > 0; count--) decoder.readVarInt();
    const chain = this.createChain(first, decoder.readByte(), decoder.readVarInt());
    while (decoder.position < first.entriesPosition) {
      decoder.position++;
      decoder.readCount();
      if (decoder.readByte() === Attribute.INTEGRITY) chain.integrity = decoder.readByte();
      else chain.prototype = decoder.readPrototype() ?? chain.prototype;
    }
    return chain;
  }

  /** @param {Page} first @param {number} tag @param {number} depth @returns {Chain} */
  createChain(first, tag, depth) {
    if (tag === Tag.NULL) return new (first.id === ROOT_ID ? RootChain : Chain)(this, first, tag, depth);
    if (tag === Tag.TYPED_ARRAY) return new BufferChain(this, first, tag, depth);
    return new (tag === Tag.ARRAY ? PagedArray : PagedTable)(this, first, tag, depth);
  }

  /** @template {object} T @param {Chain} chain @param {T} object */
  restoreAttributes(chain, object) {
    if (Object.getPrototypeOf(object) !== chain.prototype) Object.setPrototypeOf(object, chain.prototype);
    return chain.integrity === Integrity.EXTENSIBLE ? object : applyIntegrity(object, chain.integrity);
  }

  /** @param {Chain} chain @param {any} value */
  addOpenChain(chain, value) {
    if (chain.first.id !== ROOT_ID) this.chainsByValue.set(value, chain);
    this.openChains.push(chain);
    chain.value = value;
    chain.isOpen = true;
  }

  /** Gives an ordinary object pages of its own. @param {any} object @param {number} tag @param {number} depth */
  addObject(object, tag, depth) {
    const page = this.createPage();
    page.chain = this.createChain(page, tag, depth);
    page.chain.materialized = object;
    this.addOpenChain(page.chain, object);
    return page.chain;
  }

  /** Encodes what runs have used, and drops the decoded objects. @param {unknown} briefcase @param {PageEncoder} encoder */
  storeChanges(briefcase, encoder) {
    const root = this.pages.get(ROOT_ID)?.chain ?? this.addObject(null, Tag.NULL, 0);
    root.value = briefcase;
    encoder.draftOpenChains(this);
    // These chains are unreachable, and keep their committed pages until those are released.
    for (const chain of encoder.pendingChains) for (const page of chain.listPages()) this.relinkedPages.delete(page);
    /** @type {number[]} */
    const releasedIds = [];
    for (const draft of encoder.drafts) this.storeDraft(encoder, draft, releasedIds);
    this.inspectArrays(encoder.uninspectedArrays);
    encoder.discardDrafts();
    for (const page of this.relinkedPages) this.storeLink(page);
    this.releaseReferences(releasedIds);
    if (2 * this.bytesSinceSweep > this.byteCount || this.valueBytes > encoder.maxBytes) this.sweepPages();
    encoder.checkStoreSize(this.valueBytes);
    for (const chain of this.openChains) chain.close();
    this.openChains = [];
    this.chainsByValue.clear();
    this.relinkedPages.clear();
  }

  /**
   * Throws REPEAT_RUNS if one of `arrays` has a named property. Only the view of a detached buffer can list those without
   * visiting its elements, and no run uses these views again. See journal/bugs/unstorable-values.md.
   * @param {ArrayBufferView[]} arrays
   */
  inspectArrays(arrays) {
    for (const array of arrays) {
      const buffer = /** @type {ArrayBuffer} */ (array.buffer);
      if (!buffer.detached) {
        const successor = ArrayBuffer.prototype.transfer.call(buffer);
        const chain = this.chainsByValue.get(buffer);
        if (chain instanceof BufferChain && chain.buffer !== null)
          chain.buffer = this.restoreAttributes(chain, successor);
      }
      if (Object.keys(array).length > 0) {
        this.definition.code.addsPropertiesToTypedArrays = true;
        throw REPEAT_RUNS;
      }
    }
  }

  /** Writes a count, and an id and bytes for each changed page. A deleted page has no bytes. @param {ByteWriter} output */
  writeChanges(output) {
    output.writeVarInt(this.changedPages.size);
    for (const page of this.changedPages) {
      output.writeVarInt(page.id);
      output.writeVarInt(page.bytes.length);
      output.writeRaw(page.bytes);
      page.isCommitted = true;
    }
    this.isCommitted = true;
    this.changedPages.clear();
  }

  /** @param {PageEncoder} encoder @param {Draft} draft @param {number[]} releasedIds */
  storeDraft(encoder, draft, releasedIds) {
    const { chain, pages } = draft;
    const boundaries = draft.listBoundaries();
    const pageCount = draft.end.entryCount === 0 && pages[0] !== chain.first ? 0 : boundaries.length - 1;
    for (const page of pages) for (const id of page.references) releasedIds.push(id);
    for (let index = 0; index < pageCount; index++) {
      if (index === pages.length) pages.push(chain.insertPage(pages[index - 1]));
      const start = boundaries[index];
      const end = boundaries[index + 1];
      this.storePage(encoder, chain, pages[index], start, end);
      chain.recordKeys(pages[index], draft.keys.slice(start.entryCount, end.entryCount));
    }
    for (const page of pages.slice(pageCount)) {
      chain.linkPages(/** @type {Page} */ (page.previous), page.next);
      this.deletePage(page);
    }
  }

  /** @param {PageEncoder} encoder @param {Chain} chain @param {Page} page @param {Boundary} start @param {Boundary} end */
  storePage(encoder, chain, page, start, end) {
    const { output } = encoder;
    const headerStart = output.position;
    if (chain.isSingleEntry) output.writeHeader(Tag.NULL, chain.depth);
    else if (page === chain.first) {
      output.writeHeader(chain.tag, chain.depth);
      encoder.writeAttributes(chain.integrity, chain.prototype, PROTOTYPES_BY_TAG.get(chain.tag) ?? null);
    }
    page.entryCount = end.entryCount - start.entryCount;
    page.references =
      start.referenceCount === end.referenceCount
        ? NO_REFERENCES
        : encoder.references.slice(start.referenceCount, end.referenceCount);
    record.reset();
    record.writeByte(Tag.PAGE);
    record.writeInt(page.next?.id ?? ROOT_ID);
    record.writeVarInt(page.references.length);
    for (const id of page.references) {
      record.writeVarInt(id);
      this.getPage(id).referenceCount++;
    }
    record.writeVarInt(page.entryCount);
    record.writeVarInt(output.position - headerStart);
    record.writeRaw(output.bytes.subarray(headerStart, output.position));
    const entriesPosition = record.position;
    record.writeRaw(output.bytes.subarray(start.position, end.position));
    if (record.position === page.bytes.length && hasBytesAt(record.bytes, 0, page.bytes)) return;
    this.countBytes(page, -1);
    this.bytesSinceSweep += record.position;
    if (record.position === page.bytes.length) page.bytes.set(record.bytes.subarray(0, record.position));
    else page.bytes = record.bytes.slice(0, record.position);
    page.entriesPosition = entriesPosition;
    this.countBytes(page, 1);
    this.changedPages.add(page);
  }

  /** @param {Page} page */
  storeLink(page) {
    if (this.pages.get(page.id) !== page) return; // A new page may have the id of a deleted one.
    new DataView(page.bytes.buffer).setInt32(NEXT_ID_POSITION, page.next?.id ?? ROOT_ID, true);
    this.changedPages.add(page);
  }

  /** Returns whether a page that no run has decoded refers to one of `chains`. @param {Set<Chain>} chains */
  hasEncodedReferrer(chains) {
    if (chains.size === 0) return false;
    let referenceCount = 0;
    for (const chain of chains) referenceCount += chain.first.referenceCount;
    for (const chain of this.openChains) {
      for (const page of chain.listDecodedPages()) {
        for (const id of page.references)
          if (chains.has(/** @type {Chain} */ (this.getPage(id).chain))) referenceCount--;
      }
    }
    return referenceCount > 0;
  }

  /** Deletes each object that loses its last referrer. @param {number[]} ids */
  releaseReferences(ids) {
    for (const id of ids) {
      const first = this.getPage(id);
      if (--first.referenceCount > 0) continue;
      for (let page = /** @type {Page | null} */ (first); page !== null; page = page.next) {
        for (const referencedId of page.references) ids.push(referencedId);
        this.deletePage(page);
      }
    }
  }

  /** Deletes unreachable cycles, which reference counts do not find. */
  sweepPages() {
    const reachable = new Set([this.getPage(ROOT_ID)]);
    for (const page of this.pages.values()) page.referenceCount = 0;
    for (const page of reachable) {
      if (page.next !== null) reachable.add(page.next);
      for (const id of page.references) {
        reachable.add(this.getPage(id));
        this.getPage(id).referenceCount++;
      }
    }
    for (const page of this.pages.values()) if (!reachable.has(page)) this.deletePage(page);
    this.bytesSinceSweep = 0;
  }

  /** @param {Page} page */
  deletePage(page) {
    this.pages.delete(page.id);
    this.countBytes(page, -1);
    page.bytes = NO_BYTES;
    if (page.isCommitted) this.changedPages.add(page);
    else this.changedPages.delete(page);
  }
}
