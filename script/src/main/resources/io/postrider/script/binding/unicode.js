// V8 is built without Unicode data, so the host implements the built-in functions that need it. See journal/n41-unicode.md.
import { replaceMembers } from './collections.js';
import { callUntimed, host } from './control.js';

const MAX_UNTIMED_CALL_COUNT = 256;
const MAX_CACHED_PATTERN_COUNT = 32;
const PROPERTY_ESCAPE = /\\[pP]\{/;
const NOT_LATIN1 = /[\u0100-\uffff]/;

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
  PROPERTY_ESCAPE.test(source) ? callUntimed(() => callUnicodeFunction('expandSource', '', [source])) : source;

/** @type {(pattern: string, flags: string) => string} */
function expandPattern(pattern, flags) {
  const key = `${flags}/${pattern}`;
  const expanded = expandedPatterns.get(key) ?? callUnicodeFunction('expandPattern', '', [pattern, flags], SyntaxError);
  if (expandedPatterns.size === MAX_CACHED_PATTERN_COUNT) expandedPatterns.clear();
  expandedPatterns.set(key, expanded);
  return expanded;
}

function replaceRegExpConstructor() {
  const NativeRegExp = RegExp;
  /** @param {any} pattern @param {any} flags */
  function createRegExp(pattern, flags) {
    const text = pattern instanceof NativeRegExp ? pattern.source : pattern;
    const hasProperty = typeof flags === 'string' && typeof text === 'string' && PROPERTY_ESCAPE.test(text);
    const expanded = hasProperty ? expandPattern(text, flags) : pattern;
    if (new.target === undefined)
      return flags === undefined && pattern instanceof NativeRegExp ? pattern : NativeRegExp(expanded, flags);
    return Reflect.construct(NativeRegExp, [expanded, flags], new.target === createRegExp ? NativeRegExp : new.target);
  }
  Object.defineProperties(createRegExp, Object.getOwnPropertyDescriptors(NativeRegExp));
  replaceMembers(NativeRegExp.prototype, { constructor: createRegExp });
  replaceMembers(globalThis, { RegExp: createRegExp });
}

export function replaceUnicodeFunctions() {
  replaceRegExpConstructor();
  const { normalize } = String.prototype;
  replaceMembers(String.prototype, {
    normalize(form = 'NFC') {
      // The built-in function only checks its receiver and `form`.
      return callUnicodeFunction('normalize', '', [normalize.call(this, form), `${form}`]);
    },
  });
  for (const name of /** @type {const} */ (['toUpperCase', 'toLowerCase'])) {
    const convertCase = String.prototype[name];
    replaceMembers(String.prototype, {
      [name]() {
        return NOT_LATIN1.test(this) ? callUnicodeFunction(name, '', [`${this}`, 'und']) : convertCase.call(this);
      },
    });
  }
}
