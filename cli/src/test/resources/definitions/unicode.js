import { assertEqual, assertThrows, runTwice } from './support.js';

const WORDS = ['Soak', 'heat', 'a b', 'ab', 'a-c', '\u00e4', 'z', 'a10', 'a9', 'A', 'a'];
const TEXT = 'Pr\u00fcf \u03a9\u{10400}_\u0663-\u212a\u017f\\p{L}';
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
];

const results = runTwice(defineGroup('g', { createBriefcase: () => CHECKS.map((check) => check()) }));
for (const [index, check] of CHECKS.entries()) assertEqual(results[index], check());

const percentage = defineGroup('g', { createBriefcase: () => (1).toLocaleString('en', { style: 'percent' }) });
assertThrows(() => runTwice(percentage), 'GROUP_SUSPENDED', /toLocaleString has no option 'style'/);
