import { assertEqual, assertThrows, runTwice } from './support.js';

const WORDS = ['Soak', 'heat', 'a b', 'ab', 'a-c', '\u00e4', 'z', 'a10', 'a9', 'A', 'a'];
const TEXT = 'Pr\u00fcf \u03a9\u{10400}_\u0663-\u212a\u017f\\p{L}';
const ASCII_WORDS = Array.from({ length: 128 }, (_, code) => String.fromCharCode(code)).flatMap((text) => [text, `a${text}`, `${text}A`, `${text}b`]);
/** @type {any[]} */
const NUMBER_OPTIONS = [
  { useGrouping: false, unknown: 1 },
  { style: 'percent' },
  { style: 'percent', minimumFractionDigits: 1 },
  { style: 'currency', currency: 'usd', currencySign: 'accounting' },
  { style: 'currency', currency: 'JPY', currencyDisplay: 'code' },
  { style: 'currency', currency: 'EUR', maximumFractionDigits: 0 },
  { style: 'unit', unit: 'kilometer-per-hour', unitDisplay: 'long' },
  { notation: 'compact' },
  { notation: 'compact', compactDisplay: 'long', maximumFractionDigits: 2 },
  { notation: 'scientific' },
  { minimumIntegerDigits: 3, signDisplay: 'exceptZero' },
  { maximumSignificantDigits: 2 },
  { maximumFractionDigits: 2, roundingMode: 'halfEven' },
  { minimumFractionDigits: 2, trailingZeroDisplay: 'stripIfInteger' },
  { minimumFractionDigits: 2, maximumFractionDigits: 2, roundingIncrement: 5 },
  { numberingSystem: 'arab' },
];
/** @type {any[]} */
const DATE_OPTIONS = [
  { hour12: false },
  { hour12: true, timeZone: 'utc' },
  { hourCycle: 'h23', timeZone: 'europe/berlin', timeZoneName: 'short' },
  { timeZone: '+05:30' },
  { month: 'long' },
  { weekday: 'long', year: 'numeric', month: 'short', day: '2-digit' },
  { hour: '2-digit', minute: '2-digit', second: '2-digit', fractionalSecondDigits: 3, timeZone: 'Asia/Tokyo' },
  { dateStyle: 'medium' },
  { dateStyle: 'full', timeStyle: 'short', hour12: false },
];
const CHECKS = [
  () => ['NFC', 'NFD', 'NFKC', 'NFKD', undefined].map((form) => 'k\u2126\ufb01e\u0301\ud800\0'.normalize(form)),
  () => [undefined, 'sv', ['de-u-kn']].map((locale) => WORDS.toSorted((first, second) => first.localeCompare(second, locale))),
  () =>
    [{ numeric: true }, { sensitivity: 'base' }, { sensitivity: 'case' }, { caseFirst: 'upper' }, { ignorePunctuation: true }].map((options) =>
      WORDS.toSorted((first, second) => first.localeCompare(second, 'en', options)),
    ),
  () => [TEXT.toLowerCase(), '\u{10428}\u00df'.toUpperCase(), '\u00df\u00ff\u00b5'.toUpperCase(), 'i'.toLocaleUpperCase('tr'), 'I'.toLocaleLowerCase()],
  () => [1234.5675, -0, NaN, -Infinity, 1e21, 2n ** 70n].map((value) => [value.toLocaleString(), value.toLocaleString('de', { minimumFractionDigits: 2 })]),
  () => [[1234.5, null].toLocaleString('de'), Float64Array.of(1234.5).toLocaleString('de')],
  () =>
    [0, 1.7e12, NaN].map((timeMs) => [
      new Date(timeMs).toLocaleString(),
      new Date(timeMs).toLocaleDateString('de'),
      new Date(timeMs).toLocaleTimeString('en-GB', { timeZone: 'Asia/Tokyo' }),
    ]),
  () => [/\p{L}+/gu, /[^\p{Lu}\d-]/gu, /\P{L}/gu, /\p{Script=Greek}/gu, /\\p\{L\}/gu, /\p{L}/g].map((pattern) => TEXT.match(pattern)),
  () => [TEXT.match(new RegExp('[\\p{L}--[a-z]]'.concat('+'), 'gv')), TEXT.split(RegExp('\\p{'.concat('Nd}'), 'u')), /a/.constructor === RegExp],
  () => [/\u00dc/giu, /\u03c9/giu, /\p{Lu}+/giu].map((pattern) => 'Pr\u00fcf \u03a9'.match(pattern)),
  () => ASCII_WORDS.toSorted((first, second) => first.localeCompare(second)),
  () => ['a'.repeat(300), 'A\u0301', 'a\0', 'l\u00b7', ''].map((first) => ['\u00e1', 'a', 'la', ''].map((second) => first.localeCompare(second))),
  () => ['k\u03a9', '\u0391\u03a3 \u03a3\u0391 A.\u03a3', '\u0130', '\ufb01\u00df\u0149', '\u{1f600}\u{10400}\ud800'].map((text) => [text.toLowerCase(), text.toUpperCase()]),
  () => NUMBER_OPTIONS.map((options) => ['en-US', 'de'].map((locale) => [1234.5, -0.125, 7].map((value) => value.toLocaleString(locale, options)))),
  () => DATE_OPTIONS.map((options) => ['en-US', 'de'].map((locale) => new Date(1.7e12).toLocaleString(locale, options))),
  () => [{ hour12: false }, { weekday: 'short' }, { hour: '2-digit' }].map((/** @type {any} */ options) => [new Date(1e7).toLocaleTimeString('en-US', options), new Date(1e7).toLocaleDateString('en-US', options)]),
];

const results = runTwice(defineGroup('g', { createBriefcase: () => CHECKS.map((check) => check()) }));
for (const [index, check] of CHECKS.entries()) assertEqual(results[index], check());

const invalidStyle = defineGroup('g', { createBriefcase: () => (1).toLocaleString('en', { style: /** @type {any} */ ('ratio') }) });
assertThrows(() => runTwice(invalidStyle), 'GROUP_SUSPENDED', /style is ratio; expected one of/);
