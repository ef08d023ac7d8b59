import { Integrity } from './format.js';
import { LazyChain } from './page.js';
import { LazyTraps, NativeProxy, parseIndex } from './traps.js';

/** @import { BriefcaseDecoder } from './briefcase-decoder.js' */
/** @import { Page } from './page.js' */
/** @import { Draft, PageEncoder } from './page-encoder.js' */

/** With more reads per element between two commits, the proxy costs more than decoding and encoding every element. */
const MAX_READS_PER_ELEMENT = 0.5;
/** Such an array is an ordinary one for some commits, whose number doubles up to this while it is still read as much. */
const MAX_ORDINARY_COUNT = 64;

/** @type {WeakMap<object, PagedArray>} */
const chainsByProxy = new WeakMap();

/** @type {(target: unknown[], elements: unknown[]) => void} Keeps the holes of `elements`. The class of `target` may override `push`. */
function appendElements(target, elements) {
  for (let index = 0; index < elements.length; index++) {
    if (index in elements) Array.prototype.push.call(target, elements[index]);
    else target.length++;
  }
}

/** An array in pages. The content of a loaded page is an array. */
export class PagedArray extends LazyChain {
  /** @type {Page[]} Empty after a commit has added or removed a page. */
  pages = [];
  /** @type {number[]} For each page, the index of its first element plus `starts[0]`. */
  starts = [];
  length = 0;
  cachedPageIndex = 0;
  readCount = 0;
  remainingOrdinaryCount = 0;
  nextOrdinaryCount = 1;
  wasRarelyRead = false;

  createValue() {
    if (this.pages.length === 0) this.indexPages();
    this.readCount = 0;
    if (this.store.isEager) {
      this.materialized = [];
      return this.materialized;
    }
    // Through a page reference, decoding the elements could lead back to this array.
    if (this.remainingOrdinaryCount > 0 && this.pages.every((page) => page.references.length === 0)) {
      this.remainingOrdinaryCount--;
      this.materialized = this.store.restoreAttributes(this, this.copyEntries([]));
      return this.materialized;
    }
    const proxy = new NativeProxy(Object.setPrototypeOf([], this.prototype), new ArrayTraps(this));
    chainsByProxy.set(proxy, this);
    return proxy;
  }

  indexPages() {
    const pages = this.listPages();
    this.length = 0;
    this.cachedPageIndex = 0;
    this.starts = pages.map((page) => {
      this.length += page.entryCount;
      return this.length - page.entryCount;
    });
    this.pages = pages;
  }

  /** @param {BriefcaseDecoder} decoder @param {Page} page */
  decodeEntries(decoder, page) {
    return decoder.readElements([], page.entryCount, 0);
  }

  /** Selects the last page that starts at or before `index`, and returns the offset in it. @param {number} index */
  seekElement(index) {
    const { starts } = this;
    const position = index + starts[0];
    let low = this.cachedPageIndex;
    if (starts[low] > position || (low + 1 < starts.length && starts[low + 1] <= position)) {
      low = 0;
      for (let high = starts.length - 1; low < high;) {
        const middle = (low + high + 1) >> 1;
        if (starts[middle] <= position) low = middle;
        else high = middle - 1;
      }
      this.cachedPageIndex = low;
    }
    return position - starts[low];
  }

  /** @returns {unknown[]} */
  loadSelectedPage() {
    return this.loadPage(this.pages[this.cachedPageIndex]);
  }

  /** Returns an array that has at least the selected page's element at `offset`, and that takes a new value for it. @param {number} offset */
  loadSelectedElement(offset) {
    const page = this.pages[this.cachedPageIndex];
    const partial = offset < page.entryCount ? this.findPartialPage(page) : null;
    partial?.loadValue(offset);
    return partial?.values ?? this.loadSelectedPage();
  }

  /** Records that the selected page has grown by `count`, by moving the starts on its shorter side. @param {number} count */
  resizeSelectedPage(count) {
    const { starts, cachedPageIndex } = this;
    if (2 * cachedPageIndex < starts.length)
      for (let index = 0; index <= cachedPageIndex; index++) starts[index] -= count;
    else for (let index = cachedPageIndex + 1; index < starts.length; index++) starts[index] += count;
    this.length += count;
  }

  /** @param {PropertyKey} key */
  has(key) {
    const index = parseIndex(key);
    if (index < 0 || index >= this.length) return false;
    const offset = this.seekElement(index);
    return offset in this.loadSelectedElement(offset);
  }

  /** @param {PropertyKey} key */
  get(key) {
    return this.getElement(parseIndex(key));
  }

  /** @param {number} index */
  getElement(index) {
    if (index >= this.length) return undefined;
    this.readCount++;
    const offset = this.seekElement(index);
    return this.loadSelectedElement(offset)[offset];
  }

  /** @param {PropertyKey} key @param {unknown} value */
  set(key, value) {
    const index = parseIndex(key);
    const offset = this.seekElement(index);
    this.loadSelectedElement(offset)[offset] = value;
    this.length = Math.max(this.length, index + 1);
  }

  /** @param {PropertyKey} key */
  delete(key) {
    if (this.has(key)) delete this.loadSelectedPage()[this.seekElement(parseIndex(key))];
  }

  /** @param {number} length */
  setLength(length) {
    if (length < this.length) this.splice(length, this.length - length, []);
    else if (length > this.length) {
      const offset = this.seekElement(length);
      this.loadSelectedPage().length = offset;
      this.length = length;
    }
  }

  /** @param {number} start @param {number} deleteCount @param {unknown[]} items */
  splice(start, deleteCount, items) {
    /** @type {unknown[]} */
    const removed = [];
    while (removed.length < deleteCount) {
      const offset = this.seekElement(start);
      const elements = this.loadSelectedPage().splice(offset, deleteCount - removed.length);
      this.resizeSelectedPage(-elements.length);
      appendElements(removed, elements);
    }
    if (items.length > 0) {
      const offset = this.seekElement(start);
      this.loadSelectedPage().splice(offset, 0, ...items);
      this.resizeSelectedPage(items.length);
    }
    return removed;
  }

  /** @param {unknown[]} target */
  copyEntries(target) {
    for (const page of this.pages) appendElements(target, this.loadPage(page));
    return target;
  }

  /** @param {PageEncoder} encoder */
  draftPages(encoder) {
    if (this.materialized === null) {
      for (const page of this.loadedPages) this.draftElements(encoder, encoder.beginDraft(this, [page]), page.content);
      for (const partial of this.listPartialPages()) {
        partial.draftEntries(encoder.beginDraft(this, [partial.page]), (index) =>
          encoder.writeElement(partial.values, index, this.depth),
        );
      }
    } else if (this.pages.length === 0 || this.hasNewAttributes(encoder)) {
      this.draftElements(encoder, this.beginCompleteDraft(encoder), this.materialized);
    } else {
      const origin = this.starts[0] + this.estimateShift();
      const boundaries = this.starts.map((start) => Math.max(0, start - origin));
      this.pages.forEach((page, index) => {
        this.draftElements(
          encoder,
          encoder.beginDraft(this, [page]),
          this.materialized,
          boundaries[index],
          boundaries[index + 1],
        );
      });
    }
  }

  /** Returns by how many indexes the middle of the materialized array has moved down. A wrong result only changes more pages. */
  estimateShift() {
    const middle = this.pages.length >> 1;
    const start = this.starts[middle] - this.starts[0];
    /** @type {unknown[]} */
    const sample = this.pages[middle].content.slice(0, 16);
    for (let shift = 0; shift <= start; shift++) {
      if (sample.every((element, offset) => Object.is(element, this.materialized[start - shift + offset])))
        return shift;
    }
    return 0;
  }

  /** @param {PageEncoder} encoder @param {Draft} draft @param {unknown[]} elements */
  draftElements(encoder, draft, elements, start = 0, end = elements.length) {
    encoder.checkSize(end - start);
    for (let index = start; index < Math.min(end, elements.length); index++) {
      encoder.writeElement(elements, index, this.depth);
      draft.endEntry();
    }
  }

  /** @param {Page} page @param {Page | null} next */
  linkPages(page, next) {
    super.linkPages(page, next);
    this.pages = [];
  }

  /** Such runs cost nearly as much decoding and encoding with the proxy as without it. */
  hasLoadedMostPages() {
    return this.pages.length > 0 && 2 * this.loadedPages.length > this.pages.length;
  }

  close() {
    if (this.materialized !== null) this.pages = [];
    else if (this.readCount > MAX_READS_PER_ELEMENT * this.length || this.hasLoadedMostPages()) {
      this.remainingOrdinaryCount = this.nextOrdinaryCount;
      this.nextOrdinaryCount = Math.min(2 * this.nextOrdinaryCount, MAX_ORDINARY_COUNT);
      this.wasRarelyRead = false;
    } else {
      // One such commit may be the size check after a single run.
      if (this.wasRarelyRead) this.nextOrdinaryCount = 1;
      this.wasRarelyRead = true;
    }
    super.close();
  }
}

/** @type {(value: any, min: number, max: number) => number} */
const clampInteger = (value, min, max) => Math.min(Math.max(Math.trunc(value) || 0, min), max);

/** @type {(name: string, run: (chain: PagedArray, values: any[]) => unknown) => [Function, Function]} */
function overrideMethod(name, run) {
  const builtIn = /** @type {any} */ (Array.prototype)[name];
  const method = {
    [name](/** @type {unknown[]} */ ...values) {
      const chain = chainsByProxy.get(this);
      return chain?.materialized === null && chain.integrity === Integrity.EXTENSIBLE
        ? run(chain, values)
        : builtIn.apply(this, values);
    },
  }[name];
  return [builtIn, Object.freeze(method)];
}

/** The built-in versions of these methods would rewrite every later element. */
const OVERRIDES = new Map([
  overrideMethod('shift', (chain) => chain.splice(0, Math.min(1, chain.length), [])[0]),
  overrideMethod('unshift', (chain, values) => {
    chain.splice(0, 0, values);
    return chain.length;
  }),
  overrideMethod('splice', (chain, values) => {
    const relativeStart = clampInteger(values[0], -chain.length, chain.length);
    const start = relativeStart < 0 ? chain.length + relativeStart : relativeStart;
    const deleteCount = clampInteger(values.length === 1 ? chain.length : values[1], 0, chain.length - start);
    return chain.splice(start, deleteCount, values.slice(2));
  }),
]);

/** @extends {LazyTraps<PagedArray>} */
class ArrayTraps extends LazyTraps {
  /** @param {object} target @param {PropertyKey} key @param {unknown} receiver */
  get(target, key, receiver) {
    if (key === 'length') return this.chain.length;
    const index = parseIndex(key);
    if (index >= 0) return this.chain.getElement(index);
    const inherited = Reflect.get(target, key, receiver);
    return (this.chain.prototype === Array.prototype && OVERRIDES.get(inherited)) || inherited;
  }

  /** @param {object} target @param {PropertyKey} key @param {any} value @param {unknown} receiver */
  set(target, key, value, receiver) {
    if (key !== 'length') return super.set(target, key, value, receiver);
    const isOrdinary = typeof value === 'number' && value >>> 0 === value && this.chain.integrity < Integrity.SEALED;
    if (!isOrdinary || receiver !== this.chain.value)
      return Reflect.set(this.materialize(target), key, value, receiver);
    this.chain.setLength(value);
    return true;
  }

  /** @param {PropertyKey} key */
  canAdd(key) {
    return parseIndex(key) >= 0;
  }

  /** @param {object} target @param {PropertyKey} key */
  getOwnPropertyDescriptor(target, key) {
    return key === 'length' && this.chain.integrity < Integrity.SEALED
      ? { value: this.chain.length, writable: true, enumerable: false, configurable: false }
      : super.getOwnPropertyDescriptor(target, key);
  }

  ownKeys() {
    return Reflect.ownKeys(this.chain.copyEntries([]));
  }
}
