import { BriefcaseDecoder } from './briefcase-decoder.js';
import { BriefcaseEncoder } from './briefcase-encoder.js';
import { NativeMap } from './collections.js';
import { limits } from './control.js';
import { findFieldLoader } from './field-prefetch.js';
import { MAX_INLINE_BYTES, MAX_INLINE_DEPTH, PageEncoder } from './page-encoder.js';
import { PageStore } from './page-store.js';
import { BriefcaseForm, output } from './protocol.js';
import { boundBriefcaseBytes } from './size-bound.js';

/** @import { IdResolver } from './briefcase-decoder.js' */
/** @import { Decoder } from './decoder.js' */
/** @import { Definition } from './definitions.js' */
/** @import { FieldLoader } from './field-prefetch.js' */

/** A smaller briefcase always stays decoded, because its encoded form would save little. */
const MAX_UNCOUNTED_BYTES = 256;
/** The encoded size of the other briefcases that stay decoded. Decoding can multiply it by 50. */
const MAX_DECODED_BYTES = 2 << 20;
let decodedBytes = 0;

/** A layout takes a constant for an ordinary object. The other half is for the ids that are stored with constants. */
const MAX_LAYOUT_BYTES = limits.maxBriefcaseBytes >> 1;

export const WHOLE_HEADER_BYTES = 5;

const TOO_LARGE = Symbol('too large');

/** Stops as soon as the briefcase proves too large or too deep for one value. */
class WholeEncoder extends BriefcaseEncoder {
  /** @param {number} additionalBytes */
  checkSize(additionalBytes) {
    if (this.output.position - this.start + additionalBytes > MAX_INLINE_BYTES) throw TOO_LARGE;
    super.checkSize(additionalBytes);
  }

  /** @param {number} depth @param {number} entryCount */
  checkContainer(depth, entryCount) {
    if (depth > MAX_INLINE_DEPTH) throw TOO_LARGE;
    this.checkSize(entryCount);
  }
}

const wholeEncoder = new WholeEncoder(limits.maxBriefcaseBytes, MAX_INLINE_DEPTH, output);
const pageEncoder = new PageEncoder(limits.maxBriefcaseBytes, MAX_INLINE_DEPTH);

/** An attached group with its live briefcase. Any exception makes it invalid. */
export class Slot {
  /** @type {any} */
  briefcase = null;
  isOpen = false;
  /** @type {FieldLoader | null} Valid from a commit until the briefcase is replaced or may have a getter. */
  loadFields = null;
  /** The share of this slot in `decodedBytes`. */
  countedBytes = 0;
  /** @type {Uint8Array | null} A briefcase that was loaded as one value, until a run needs it. */
  encoded = null;
  /** @type {PageStore | null} */
  store = null;
  /** @type {Definition | null} The definition that stored the briefcase, until its ids are converted. */
  previousDefinition = null;
  /** @type {object | null} The value of the code whose classes and constants the briefcase may hold. */
  codeObject = null;
  /** Whether runs get ordinary objects instead of the much slower proxies of a paged briefcase. */
  decodesEagerly = false;
  /** Whether the briefcase has had few decoded values since the last commit, so that each run's size is checked. */
  hasFewValues = false;

  /** @param {Definition} definition @param {string} mailbox */
  constructor(definition, mailbox) {
    this.definition = definition;
    this.mailbox = mailbox;
    this.decodesEagerly = definition.timedOutMailboxes?.delete(mailbox) ?? false;
  }

  /** @param {Decoder} input */
  loadBriefcase(input) {
    const form = input.readByte();
    if (form === BriefcaseForm.WHOLE) this.encoded = input.readBytes();
    else if (form === BriefcaseForm.ALL_PAGES) {
      this.store = new PageStore(this.definition);
      this.store.loadPages(input);
    }
  }

  /** @param {IdResolver} resolver */
  openBriefcase(resolver = this.definition) {
    const { encoded, store } = this;
    if (store !== null) this.briefcase = store.openRoot(this.decodesEagerly);
    else
      this.briefcase = encoded === null ? {} : new BriefcaseDecoder(encoded, resolver, null).decode(0, encoded.length);
    this.encoded = null;
    this.isOpen = true;
  }

  /** Other code has its briefcase encoded after each run. */
  countValues() {
    const { mayCreateUnstorableValue, packageSnapshot } = this.definition.code;
    this.hasFewValues =
      !mayCreateUnstorableValue && packageSnapshot === null && Number.isFinite(boundBriefcaseBytes(this));
  }

  /** Returns whether the run that has just ended needs `checkBriefcase`. */
  mayExceedSizeLimit() {
    const { layout } = this.definition.code;
    layout.hasMatched =
      this.hasFewValues && this.store === null && layout.boundBytes(this.briefcase, this) <= MAX_LAYOUT_BYTES;
    if (layout.hasMatched || !this.hasFewValues) return false;
    const byteCount = layout.boundOtherBriefcase(this);
    this.hasFewValues = Number.isFinite(byteCount);
    return byteCount > limits.maxBriefcaseBytes;
  }

  /** Returns whether paging may have caused the timeout, so that the runs must be repeated. */
  recordTimeout() {
    if (this.store === null || !this.isOpen) return false;
    this.definition.timedOutMailboxes ??= new Set();
    this.definition.timedOutMailboxes.add(this.mailbox);
    return !this.decodesEagerly;
  }

  /** Writes the change since the previous commit. */
  commitBriefcase() {
    if (!this.isOpen) return output.writeByte(BriefcaseForm.NONE);
    if ((this.store === null || this.store.byteCount < MAX_INLINE_BYTES / 2) && this.tryCommitWhole()) return;
    const store = this.storePages();
    output.writeByte(store.isCommitted ? BriefcaseForm.CHANGED_PAGES : BriefcaseForm.ALL_PAGES);
    store.writeChanges(output);
    output.writeVarInt(store.valueBytes);
  }

  /**
   * Replaces a briefcase that `commitBriefcase` has just written at `start` by its decoded copy. A handler can build one in many ways,
   * but the copies have one hidden class and keep their fields in the object.
   * @param {number} start
   */
  compactBriefcase(start) {
    if (!this.isOpen || output.bytes[start] !== BriefcaseForm.WHOLE) return;
    const decoder = new BriefcaseDecoder(output.bytes, this.definition, null);
    this.briefcase = decoder.decode(start + WHOLE_HEADER_BYTES, output.position);
  }

  /** Throws what a commit would throw. */
  checkBriefcase() {
    const { position } = output;
    if (this.store !== null || !this.tryCommitWhole()) this.storePages();
    output.position = position;
    if (!this.isOpen) this.openBriefcase();
  }

  storePages() {
    this.store ??= new PageStore(this.definition);
    this.store.storeChanges(this.briefcase, pageEncoder);
    this.closeBriefcase();
    return this.store;
  }

  tryCommitWhole() {
    const start = output.reserve(WHOLE_HEADER_BYTES);
    wholeEncoder.definition = this.definition;
    wholeEncoder.start = output.position;
    wholeEncoder.hasPooledBytes = false;
    wholeEncoder.hasPackageObject = false;
    wholeEncoder.isInPrivateProperty = false;
    try {
      wholeEncoder.writeRoot('briefcase', this.briefcase, new NativeMap());
    } catch (error) {
      if (error !== TOO_LARGE) throw error;
      output.position = start;
      return false;
    }
    output.bytes[start] = BriefcaseForm.WHOLE;
    output.view.setInt32(start + 1, output.position - wholeEncoder.start, true);
    this.countBytes(output.position - wholeEncoder.start);
    if (
      this.store !== null ||
      wholeEncoder.hasPooledBytes ||
      wholeEncoder.hasPackageObject ||
      (this.countedBytes > 0 && decodedBytes > MAX_DECODED_BYTES)
    ) {
      this.store = null;
      this.encoded = output.bytes.slice(wholeEncoder.start, output.position);
      this.closeBriefcase();
    } else {
      this.loadFields ??= findFieldLoader(this.definition, this.briefcase);
      if (!this.hasFewValues) this.countValues();
    }
    return true;
  }

  /** @param {number} byteCount */
  countBytes(byteCount) {
    const countedBytes = byteCount > MAX_UNCOUNTED_BYTES ? byteCount : 0;
    decodedBytes += countedBytes - this.countedBytes;
    this.countedBytes = countedBytes;
  }

  /** @param {unknown} briefcase */
  replaceBriefcase(briefcase) {
    this.briefcase = briefcase;
    this.loadFields = null;
  }

  closeBriefcase() {
    this.countBytes(0);
    this.replaceBriefcase(null);
    this.isOpen = false;
  }
}

/** Drops what a failed commit has left in the encoders. */
export function resetEncoders() {
  wholeEncoder.positions = null;
  pageEncoder.discardDrafts();
}
