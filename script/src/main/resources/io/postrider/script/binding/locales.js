// The built-in functions that take a locale. They throw for an option that they cannot honor.
import { replaceMembers } from './collections.js';
import { describeValue } from './format.js';
import { callUnicodeFunction } from './unicode.js';

/** The Unicode extensions of a language tag, by option and value. @type {Record<string, Record<string, string>>} */
const COLLATION_KEYWORDS = {
  numeric: { true: 'kn-true', false: 'kn-false' },
  sensitivity: { base: 'ks-level1', accent: 'ks-level2', case: 'ks-level1-kc-true', variant: 'ks-level3' },
  ignorePunctuation: { true: 'ka-shifted', false: 'ka-noignore' },
  caseFirst: { upper: 'kf-upper', lower: 'kf-lower', false: 'kf-false' },
};

/** The engine of storage format 1 ignored all arguments, and the code that it accepted keeps its results. */
export const localeMode = { isFormat1: false };

/** @type {(locales: any) => string} */
const selectLocale = (locales) => `${(Array.isArray(locales) ? locales[0] : locales) ?? 'en-US'}`;

/** @type {(method: string, options: any, names: string[]) => Record<string, any>} Omits the undefined options. */
function readOptions(method, options, names) {
  const entries = Object.entries(options ?? {}).filter(([, value]) => value !== undefined);
  for (const [name] of entries) {
    if (!names.includes(name))
      throw new RangeError(`${method} has no option '${name}' in handlers; expected one of ${names.join(', ')}`);
  }
  return Object.fromEntries(entries);
}

/** @type {(locales: unknown, options: unknown) => string} */
function formatCollationTag(locales, options) {
  const locale = selectLocale(locales);
  const keywords = Object.entries(readOptions('localeCompare', options, Object.keys(COLLATION_KEYWORDS))).map(
    ([name, value]) => {
      const keywordsByValue = COLLATION_KEYWORDS[name];
      if (Object.hasOwn(keywordsByValue, value)) return keywordsByValue[value];
      throw new RangeError(
        `${name} is ${describeValue(value)}; expected one of ${Object.keys(keywordsByValue).join(', ')}`,
      );
    },
  );
  // The first of two equal keys counts.
  const [language, ...extensions] = locale.split('-u-');
  return keywords.length === 0 ? locale : [language, 'u', ...keywords, ...extensions].join('-');
}

function replaceStringMethods() {
  replaceMembers(String.prototype, {
    localeCompare(/** @type {unknown} */ other, locales = undefined, options = undefined) {
      const tag = localeMode.isFormat1 ? '' : formatCollationTag(locales, options);
      return Number(callUnicodeFunction('compare', tag, [`${this}`, `${other}`, tag]));
    },
  });
  for (const name of ['UpperCase', 'LowerCase']) {
    replaceMembers(String.prototype, {
      [`toLocale${name}`](locales = undefined) {
        return callUnicodeFunction(`to${name}`, '', [`${this}`, localeMode.isFormat1 ? 'und' : selectLocale(locales)]);
      },
    });
  }
}

/** @param {any} prototype @param {string} functionName */
function replaceNumberMethod(prototype, functionName) {
  replaceMembers(prototype, {
    toLocaleString(locales = undefined, options = undefined) {
      const value = prototype.valueOf.call(this);
      if (localeMode.isFormat1) return `${value}`;
      const { minimumFractionDigits = 0, maximumFractionDigits = Math.max(minimumFractionDigits, 3) } = readOptions(
        'toLocaleString',
        options,
        ['minimumFractionDigits', 'maximumFractionDigits'],
      );
      const locale = selectLocale(locales);
      const values = [Object.is(value, -0) ? '-0' : value, locale, minimumFractionDigits, maximumFractionDigits];
      return callUnicodeFunction(functionName, locale, values.map(String));
    },
  });
}

/** @param {string} name @param {string} skeleton @param {(date: Date) => string} formatAsFormat1 */
function replaceDateMethod(name, skeleton, formatAsFormat1) {
  replaceMembers(Date.prototype, {
    [name](locales = undefined, options = undefined) {
      const timeMs = Date.prototype.getTime.call(this);
      if (Number.isNaN(timeMs)) return 'Invalid Date';
      if (localeMode.isFormat1) return formatAsFormat1(this);
      const { timeZone = 'UTC' } = readOptions(name, options, ['timeZone']);
      const format = [selectLocale(locales), skeleton, `${timeZone}`];
      return callUnicodeFunction('formatDate', format.join(), [`${timeMs}`, ...format]);
    },
  });
}

/** V8 would not pass the arguments to the elements. @param {any} prototype */
function replaceArrayMethod(prototype) {
  replaceMembers(prototype, {
    toLocaleString(locales = undefined, options = undefined) {
      return Array.from(this, (/** @type {any} */ element) => element?.toLocaleString(locales, options)).join();
    },
  });
}

export function replaceLocaleFunctions() {
  replaceStringMethods();
  replaceNumberMethod(Number.prototype, 'formatNumber');
  replaceNumberMethod(BigInt.prototype, 'formatBigInt');
  replaceDateMethod('toLocaleString', 'yMdjms', (date) => `${date}`.replace(/\(.*/, '(GMT)'));
  replaceDateMethod('toLocaleDateString', 'yMd', (date) => date.toISOString().split('T')[0]);
  replaceDateMethod('toLocaleTimeString', 'jms', (date) => date.toISOString().slice(-13, -5));
  replaceArrayMethod(Array.prototype);
  replaceArrayMethod(Object.getPrototypeOf(Uint8Array.prototype));
}
