// V8 is built without Unicode data, so the host implements the built-in functions that need it. See journal/bugs/n41-unicode.md.
import { replaceMembers } from './collections.js';
import { callUntimed, host } from './control.js';
import { replaceMatching } from './folded-matching.js';

const MAX_UNTIMED_CALL_COUNT = 256;
const MAX_CACHED_PATTERN_COUNT = 32;
const MAX_CACHED_CODE_POINT_COUNT = 8192;
const PROPERTY_ESCAPE = /\\[pP]\{/;
const CASE_MODIFIER = /\(\?[ms]*i[ms-]*:/;
const FOLDING_FLAGS = /i.*[uv]|[uv].*i/;
const FOLDING_LITERAL = /\/(?=[dgimsuvy]*i)(?=[dgimsuvy]*[uv])[dgimsuvy]+\b/;
/** What CaseFolding.java adds: a class around one atom, or ranges in a class. */
const ADDED_RANGES = String.raw`(?:\\u\{0000[\da-f]{6}\}-\\u\{0000[\da-f]{6}\})+`;
const ADDED_CASES = new RegExp(String.raw`\[${ADDED_RANGES}([^\]]+)\]|${ADDED_RANGES}`, 'g');
const NOT_LATIN1 = /[\u0100-\uffff]/;
const NOT_ASCII = /[\u0080-\uffff]/;
/** The only letter whose case mapping depends on its neighbors. */
const CAPITAL_SIGMA = 0x3a3;

/** @type {(tag: string) => boolean} */
export const isDefaultLocale = (tag) => tag === 'en-US' || tag === 'en';

/** @type {Set<string>} */
const loadedDataKeys = new Set();
/** @type {Map<string, string>} */
const expandedPatterns = new Map();

/**
 * Calls UnicodeFunctions.java. The first call with a `dataKey` loads classes and tables, which must not count as the run's time.
 * @param {string} name @param {string} dataKey @param {string[]} values
 */
export function callUnicodeFunction(name, dataKey, values, ErrorType = RangeError) {
  const call = () => host.callUnicodeFunction(name, ...values);
  const isFirst = loadedDataKeys.size < MAX_UNTIMED_CALL_COUNT && !loadedDataKeys.has(name + dataKey);
  const result = isFirst ? callUntimed(call) : call();
  if (isFirst) loadedDataKeys.add(name + dataKey);
  if (result[0] === '-') throw new ErrorType(result.slice(1));
  return result.slice(1);
}

/** @type {(source: string) => string} */
export const expandUnicodeProperties = (source) =>
  PROPERTY_ESCAPE.test(source) || CASE_MODIFIER.test(source) || FOLDING_LITERAL.test(source)
    ? callUntimed(() => callUnicodeFunction('expandSource', '', [source]))
    : source;

/** @type {(pattern: string, flags: string) => string} */
function expandPattern(pattern, flags) {
  const key = `${flags}/${pattern}`;
  const expanded =
    expandedPatterns.get(key) ?? callUnicodeFunction('expandPattern', flags, [pattern, flags], SyntaxError);
  if (expandedPatterns.size === MAX_CACHED_PATTERN_COUNT) expandedPatterns.clear();
  expandedPatterns.set(key, expanded);
  return expanded;
}

function replaceRegExpConstructor() {
  const NativeRegExp = RegExp;
  /** @param {any} pattern @param {any} flags */
  function createRegExp(pattern, flags) {
    const text = pattern instanceof NativeRegExp ? pattern.source : pattern;
    let expanded = typeof flags === 'string' ? text : pattern;
    if (
      typeof flags === 'string' &&
      typeof text === 'string' &&
      (PROPERTY_ESCAPE.test(text) || CASE_MODIFIER.test(text) || FOLDING_FLAGS.test(flags))
    )
      expanded = expandPattern(text, flags);
    if (new.target === undefined)
      return flags === undefined && pattern instanceof NativeRegExp ? pattern : NativeRegExp(expanded, flags);
    return Reflect.construct(NativeRegExp, [expanded, flags], new.target === createRegExp ? NativeRegExp : new.target);
  }
  Object.defineProperties(createRegExp, Object.getOwnPropertyDescriptors(NativeRegExp));
  const getSource = /** @type {() => string} */ (
    Object.getOwnPropertyDescriptor(NativeRegExp.prototype, 'source')?.get
  );
  replaceMembers(NativeRegExp.prototype, {
    constructor: createRegExp,
    get source() {
      const source = getSource.call(this);
      return source.includes('\\u{0000') ? source.replace(ADDED_CASES, '$1') : source;
    },
  });
  replaceMembers(globalThis, { RegExp: createRegExp });
}

/** The host is slow, so it only converts text with a character that V8 maps incorrectly. @param {'toUpperCase' | 'toLowerCase'} name */
function replaceCaseMethod(name) {
  const convertInEngine = String.prototype[name];
  const convertInHost = (/** @type {string} */ text) => callUnicodeFunction(name, '', [text, 'und']);
  /** @type {Map<number, boolean>} */
  const supportByCodePoint = new Map();
  /** @param {number} codePoint */
  function isSupported(codePoint) {
    if (!supportByCodePoint.has(codePoint) && supportByCodePoint.size < MAX_CACHED_CODE_POINT_COUNT) {
      const text = String.fromCodePoint(codePoint);
      supportByCodePoint.set(
        codePoint,
        codePoint !== CAPITAL_SIGMA && convertInEngine.call(text) === convertInHost(text),
      );
    }
    return supportByCodePoint.get(codePoint);
  }
  replaceMembers(String.prototype, {
    [name]() {
      if (!NOT_LATIN1.test(this)) return convertInEngine.call(this);
      const text = `${this}`;
      for (let index = 0; index < text.length; index++) {
        const codePoint = text.codePointAt(index) ?? 0;
        if (codePoint > 0x7f && !isSupported(codePoint)) return convertInHost(text);
      }
      return convertInEngine.call(text);
    },
  });
}

export function replaceUnicodeFunctions() {
  replaceRegExpConstructor();
  replaceMatching((character) => callUnicodeFunction('listCases', '', [character]));
  const { normalize } = String.prototype;
  replaceMembers(String.prototype, {
    normalize(form = 'NFC') {
      // The built-in function only checks its receiver and `form`.
      const text = normalize.call(this, form);
      return NOT_ASCII.test(text) ? callUnicodeFunction('normalize', '', [text, `${form}`]) : text;
    },
  });
  replaceCaseMethod('toUpperCase');
  replaceCaseMethod('toLowerCase');
}
