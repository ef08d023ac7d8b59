// The built-in functions that take a locale.
import { compareStrings } from './collation.js';
import { replaceMembers } from './collections.js';
import { formatCollationTag, resolveDateFormat, resolveNumberFormat, selectLocale } from './locale-options.js';
import { callUnicodeFunction, isDefaultLocale } from './unicode.js';

/** The engine of storage format 1 ignored all arguments, and the code that it accepted keeps its results. */
export const localeMode = { isFormat1: false };

/** @type {(currency: string) => number} */
const getCurrencyDigits = (currency) => Number(callUnicodeFunction('getCurrencyDigits', '', [currency]));

function replaceStringMethods() {
  replaceMembers(String.prototype, {
    localeCompare(/** @type {unknown} */ other, locales = undefined, options = undefined) {
      const tag = localeMode.isFormat1 ? '' : formatCollationTag(locales, options);
      return compareStrings(`${this}`, `${other}`, tag);
    },
  });
  for (const name of /** @type {const} */ (['UpperCase', 'LowerCase'])) {
    replaceMembers(String.prototype, {
      [`toLocale${name}`](locales = undefined) {
        const locale = localeMode.isFormat1 ? 'en' : selectLocale(locales);
        return isDefaultLocale(locale)
          ? `${this}`[`to${name}`]()
          : callUnicodeFunction(`to${name}`, '', [`${this}`, locale]);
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
      const format = resolveNumberFormat(locales, options ?? {}, value < 0, getCurrencyDigits);
      return callUnicodeFunction(functionName, format.join(), [Object.is(value, -0) ? '-0' : `${value}`, ...format]);
    },
  });
}

/** @param {string} name @param {[string, string]} defaultSkeletons @param {(date: Date) => string} formatAsFormat1 */
function replaceDateMethod(name, defaultSkeletons, formatAsFormat1) {
  replaceMembers(Date.prototype, {
    [name](locales = undefined, options = undefined) {
      const timeMs = Date.prototype.getTime.call(this);
      if (Number.isNaN(timeMs)) return 'Invalid Date';
      if (localeMode.isFormat1) return formatAsFormat1(this);
      const format = resolveDateFormat(locales, options ?? {}, ...defaultSkeletons);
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
  replaceDateMethod('toLocaleString', ['yMd', 'jms'], (date) => `${date}`.replace(/\(.*/, '(GMT)'));
  replaceDateMethod('toLocaleDateString', ['yMd', ''], (date) => date.toISOString().split('T')[0]);
  replaceDateMethod('toLocaleTimeString', ['', 'jms'], (date) => date.toISOString().slice(-13, -5));
  replaceArrayMethod(Array.prototype);
  replaceArrayMethod(Object.getPrototypeOf(Uint8Array.prototype));
}
