import { attachTable, NativeMap } from './collections.js';
import { callUntimed } from './control.js';
import { Attribute, defineValue, isObject, Tag } from './format.js';
import { LazyChain } from './page.js';
import { LazyTraps, NativeProxy, parseIndex } from './traps.js';

/** @import { BriefcaseDecoder } from './briefcase-decoder.js' */
/** @import { Page } from './page.js' */
/** @import { Draft, PageEncoder } from './page-encoder.js' */

/** A Map, Set or object in pages, in insertion order. The content of a loaded page is a Map. */
export class PagedTable extends LazyChain {
  /**
   * The page of each key. A key with pages of its own is listed as its first page. An object that exists only as a key
   * is listed while its page is loaded, because a handler cannot hold it otherwise.
   * @type {Map<unknown, Page>}
   */
  index = new NativeMap();
  hasIndex = false;
  size = 0;

  createValue() {
    if (!this.hasIndex) {
      if (this.first === this.last) this.buildIndex();
      else callUntimed(() => this.buildIndex());
    }
    if (this.isCollection())
      return this.store.restoreAttributes(this, attachTable(this.tag === Tag.MAP ? new Map() : new Set(), this));
    if (this.store.isEager) {
      this.materialized = {};
      return this.materialized;
    }
    // Such a target is a hash table. V8 freezes a proxy key by key, which can take seconds with any other layout.
    return new NativeProxy(Object.setPrototypeOf(Object.create(null), this.prototype), new ObjectTraps(this));
  }

  isCollection() {
    return this.tag === Tag.MAP || this.tag === Tag.SET;
  }

  buildIndex() {
    this.size = 0;
    for (const page of this.listPages()) {
      const decoder = this.createDecoder(page);
      for (let count = page.entryCount; count > 0; count--) {
        this.indexKey(decoder, page);
        if (this.tag !== Tag.SET) decoder.skipValue();
      }
      this.size += page.entryCount;
    }
    this.hasIndex = true;
  }

  /** @param {BriefcaseDecoder} decoder @param {Page} page */
  indexKey(decoder, page) {
    const start = decoder.position;
    const tag = decoder.bytes[start];
    if (tag <= Tag.UTF16 || tag >= Tag.SMALL_INTEGER) {
      this.index.set(decoder.readValue(0), page);
      return;
    }
    decoder.position++;
    if (tag === Tag.PAGE_REFERENCE) this.index.set(this.store.getPage(decoder.readVarInt()), page);
    else if (tag === Tag.ATTRIBUTE && decoder.readCount() > 0 && decoder.readByte() === Attribute.CONSTANT) {
      const constant = decoder.readConstant();
      if (constant !== undefined) this.index.set(constant, page);
    }
    decoder.position = start;
    decoder.skipValue();
  }

  /** @param {BriefcaseDecoder} decoder @param {Page} page */
  decodeEntries(decoder, page) {
    const entries = new NativeMap();
    for (let count = page.entryCount; count > 0; count--) {
      const key = decoder.readValue(0);
      entries.set(key, this.tag === Tag.SET ? key : decoder.readValue(0));
      if (isObject(key)) this.index.set(this.getIndexKey(key), page);
    }
    return entries;
  }

  /** @param {unknown} key */
  getIndexKey(key) {
    return isObject(key) ? (this.store.chainsByValue.get(key)?.first ?? key) : key;
  }

  /** @param {unknown} key */
  has(key) {
    return this.index.has(this.getIndexKey(key));
  }

  /** @param {unknown} key */
  get(key) {
    const page = this.index.get(this.getIndexKey(key));
    if (page === undefined) return undefined;
    const partial = this.findPartialPage(page);
    const index = partial?.keys.indexOf(key) ?? -1;
    return index < 0 ? this.loadPage(page).get(key) : partial?.loadValue(index);
  }

  /** @param {unknown} key @param {unknown} value */
  set(key, value) {
    const existingPage = this.index.get(this.getIndexKey(key));
    const page = existingPage ?? this.getAppendPage();
    const partial = existingPage === undefined || this.tag === Tag.SET ? null : this.findPartialPage(page);
    const index = partial?.keys.indexOf(key) ?? -1;
    if (partial !== null && index >= 0) partial.values[index] = value;
    else this.loadPage(page).set(key, value);
    if (existingPage === undefined) {
      this.index.set(this.getIndexKey(key), page);
      this.size++;
    }
  }

  /** @param {unknown} key */
  delete(key) {
    const page = this.index.get(this.getIndexKey(key));
    if (page === undefined) return false;
    this.loadPage(page).delete(key);
    this.index.delete(this.getIndexKey(key));
    this.size--;
    return true;
  }

  clear() {
    for (const page of this.listPages()) {
      page.entryCount = 0;
      this.loadPage(page).clear();
    }
    this.index.clear();
    this.size = 0;
  }

  /** @param {'keys' | 'values' | 'entries'} kind @returns {IteratorObject<any>} */
  createIterator(kind) {
    return new TableIterator(this, kind);
  }

  /** @param {object} target */
  copyEntries(target) {
    for (const [key, value] of this.createIterator('entries')) defineValue(target, key, value);
  }

  /** @param {PageEncoder} encoder */
  draftPages(encoder) {
    const { value } = this;
    if (this.isCollection() && this.hasNewAttributes(encoder)) this.materialized = value;
    if (this.materialized === null) {
      for (const page of this.loadedPages) this.draftEntries(encoder, encoder.beginDraft(this, [page]), page.content);
      for (const partial of this.listPartialPages()) {
        partial.draftEntries(encoder.beginDraft(this, [partial.page]), (index) =>
          encoder.writeEntry(this.tag, partial.keys[index], partial.values[index], this.depth),
        );
      }
    } else {
      const draft = this.beginCompleteDraft(encoder);
      const { entries } = /** @type {any} */ (this.tag === Tag.MAP ? Map : Set).prototype;
      this.draftEntries(encoder, draft, this.isCollection() ? entries.call(value) : Object.entries(this.materialized));
    }
  }

  /** @param {PageEncoder} encoder @param {Draft} draft @param {Iterable<[unknown, unknown]>} entries */
  draftEntries(encoder, draft, entries) {
    for (const [key, value] of entries) {
      encoder.writeEntry(this.tag, key, value, this.depth);
      draft.keys.push(key);
      draft.endEntry();
    }
  }

  /** @param {Page} page @param {unknown[]} keys */
  recordKeys(page, keys) {
    if (this.materialized !== null) return;
    for (const key of keys) {
      if (isObject(key) && this.store.definition.findTableOfValue(key) === undefined) {
        this.index.set(this.getIndexKey(key), page);
        this.index.delete(key);
      } else if (page.content === null) this.index.set(key, page);
    }
  }

  close() {
    if (this.materialized !== null) {
      this.index.clear();
      this.hasIndex = false;
    }
    super.close();
  }
}

/** Like the iterator of a Map, it sees later changes and has no `return` method. */
class TableIterator extends Iterator {
  #table;
  #kind;
  /** @type {Page | null} */
  #page;
  /** @type {Iterator<any>} */
  #entries;

  /** @param {PagedTable} table @param {string} kind */
  constructor(table, kind) {
    super();
    this.#table = table;
    this.#kind = kind;
    this.#page = table.first;
    this.#entries = table.loadPage(table.first)[kind]();
  }

  next() {
    let result = this.#entries.next();
    while (result.done && this.#page !== null) {
      this.#page = this.#page.next;
      if (this.#page !== null) this.#entries = this.#table.loadPage(this.#page)[this.#kind]();
      result = this.#entries.next();
    }
    return result;
  }

  get [Symbol.toStringTag]() {
    return this.#table.tag === Tag.SET ? 'Set Iterator' : 'Map Iterator';
  }
}

for (const object of [TableIterator, TableIterator.prototype, TableIterator.prototype.next]) Object.freeze(object);

/** @extends {LazyTraps<PagedTable>} */
class ObjectTraps extends LazyTraps {
  /** @param {object} target @param {PropertyKey} key @param {unknown} receiver */
  get(target, key, receiver) {
    const value = this.chain.get(key);
    return value !== undefined || this.chain.has(key) ? value : Reflect.get(target, key, receiver);
  }

  /** As for any object, array indexes come first, ascending, and then the other keys in insertion order. */
  ownKeys() {
    const keys = this.chain.createIterator('keys').toArray();
    const indexes = keys.filter((key) => parseIndex(key) >= 0).sort((first, second) => first - second);
    return indexes.length === 0 ? keys : [...indexes, ...keys.filter((key) => parseIndex(key) < 0)];
  }
}
