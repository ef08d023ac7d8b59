// Translates the options of ECMA-402 to the language tags and skeletons of ICU.
import { describeValue } from './format.js';

/** @type {(letter: string) => Record<string, string>} */
const createTextWidths = (letter) => ({ short: letter.repeat(3), long: letter.repeat(4), narrow: letter.repeat(5) });
/** @type {(letter: string) => Record<string, string>} */
const createDigitWidths = (letter) => ({ numeric: letter, '2-digit': letter.repeat(2) });

/** @type {Record<string, Record<string, string>>} ICU's token for each option and value. */
const TOKENS = {
  numeric: { true: 'kn-true', false: 'kn-false' },
  sensitivity: { base: 'ks-level1', accent: 'ks-level2', case: 'ks-level1-kc-true', variant: 'ks-level3' },
  ignorePunctuation: { true: 'ka-shifted', false: 'ka-noignore' },
  caseFirst: { upper: 'kf-upper', lower: 'kf-lower', false: 'kf-false' },
  usage: { sort: '', search: 'co-search' },

  era: createTextWidths('G'),
  year: createDigitWidths('y'),
  month: { ...createDigitWidths('M'), ...createTextWidths('M') },
  day: createDigitWidths('d'),
  weekday: createTextWidths('E'),
  dayPeriod: createTextWidths('B'),
  hour: createDigitWidths('j'),
  minute: createDigitWidths('m'),
  second: createDigitWidths('s'),
  fractionalSecondDigits: { 1: 'S', 2: 'SS', 3: 'SSS' },
  timeZoneName: {
    short: 'z',
    long: 'zzzz',
    shortOffset: 'O',
    longOffset: 'OOOO',
    shortGeneric: 'v',
    longGeneric: 'vvvv',
  },
  hour12: { true: 'hc-h12', false: 'hc-h23' },
  hourCycle: { h11: 'hc-h11', h12: 'hc-h12', h23: 'hc-h23', h24: 'hc-h24' },
  dateStyle: { full: '0', long: '1', medium: '2', short: '3' },
  timeStyle: { full: '0', long: '1', medium: '2', short: '3' },

  style: { decimal: '', percent: 'percent scale/100', currency: 'currency/', unit: 'unit/' },
  currencyDisplay: {
    symbol: '',
    narrowSymbol: 'unit-width-narrow',
    code: 'unit-width-iso-code',
    name: 'unit-width-full-name',
  },
  currencySign: { standard: '', accounting: 'accounting' },
  unitDisplay: { short: '', narrow: 'unit-width-narrow', long: 'unit-width-full-name' },
  notation: { standard: '', scientific: 'scientific', engineering: 'engineering', compact: 'compact-short' },
  compactDisplay: { short: 'compact-short', long: 'compact-long' },
  useGrouping: {
    false: 'group-off',
    true: 'group-on-aligned',
    always: 'group-on-aligned',
    auto: 'group-auto',
    min2: 'group-min2',
  },
  signDisplay: { auto: '', always: 'always', exceptZero: 'except-zero', negative: 'negative', never: 'never' },
  trailingZeroDisplay: { auto: '', stripIfInteger: '/w' },
  roundingPriority: { auto: '', morePrecision: 'r', lessPrecision: 's' },
  roundingMode: {
    ceil: 'ceiling',
    floor: 'floor',
    expand: 'up',
    trunc: 'down',
    halfCeil: 'half-up',
    halfFloor: 'half-down',
    halfExpand: 'half-up',
    halfTrunc: 'half-down',
    halfEven: 'half-even',
  },
};
/** @type {Record<string, string>} ICU4J lacks these modes, so their token depends on the sign. */
const NEGATIVE_ROUNDING_MODES = { halfCeil: 'half-down', halfFloor: 'half-up' };
const COLLATION_OPTIONS = ['numeric', 'sensitivity', 'ignorePunctuation', 'caseFirst', 'usage'];
const DATE_FIELDS = ['year', 'month', 'day', 'weekday'];
const TIME_FIELDS = ['dayPeriod', 'hour', 'minute', 'second', 'fractionalSecondDigits'];

/** @type {(options: any, name: string) => string} Returns '' if the option is undefined. */
function readToken(options, name) {
  const value = options[name];
  if (value === undefined) return '';
  const tokens = TOKENS[name];
  if (Object.hasOwn(tokens, value)) return tokens[value];
  if ('true' in tokens) return tokens[`${Boolean(value)}`];
  throw new RangeError(`${name} is ${describeValue(value)}; expected one of ${Object.keys(tokens).join(', ')}`);
}

/** @type {(options: any, name: string, min: number, max: number) => number | undefined} */
function readInteger(options, name, min, max) {
  const value = options[name];
  if (value === undefined) return undefined;
  if (value >= min && value <= max) return Math.floor(value);
  throw new RangeError(`${name} is ${describeValue(value)}; expected ${min} to ${max}`);
}

/** @type {(locales: any) => string} */
export const selectLocale = (locales) => `${(Array.isArray(locales) ? locales[0] : locales) ?? 'en-US'}`;

/** @type {(locales: unknown, keywords: (string | undefined)[]) => string} The first of two equal keys counts. */
function formatTag(locales, keywords) {
  const locale = selectLocale(locales);
  if (!keywords.some(Boolean)) return locale;
  const [language, ...extensions] = locale.split('-u-');
  return [language, 'u', ...keywords.filter(Boolean), ...extensions].join('-');
}

/** A sort passes the same arguments to each comparison. */
let lastCollation = { locale: '', keywords: [''], tag: '' };

/** @type {(locales: unknown, options: any) => string} */
export function formatCollationTag(locales, options) {
  const locale = selectLocale(locales);
  if (options === undefined || options === null) return locale;
  const keywords = COLLATION_OPTIONS.map((name) => readToken(options, name));
  keywords.push(options.collation ? `co-${options.collation}` : '');
  if (locale !== lastCollation.locale || keywords.some((keyword, index) => keyword !== lastCollation.keywords[index]))
    lastCollation = { locale, keywords, tag: formatTag(locale, keywords) };
  return lastCollation.tag;
}

/**
 * Returns a language tag, a skeleton or two styles, and a time zone. `dateDefault` or `timeDefault` is '' if the method omits that part.
 * @param {unknown} locales @param {any} options @param {string} dateDefault @param {string} timeDefault
 */
export function resolveDateFormat(locales, options, dateDefault, timeDefault) {
  const { calendar, numberingSystem, timeZone = 'UTC' } = options;
  const readTokens = (/** @type {string[]} */ ...names) => names.map((name) => readToken(options, name)).join('');
  const hourCycle = readTokens('hour12') || readTokens('hourCycle');
  const tag = formatTag(locales, [hourCycle, calendar && `ca-${calendar}`, numberingSystem && `nu-${numberingSystem}`]);
  if (readTokens('dateStyle', 'timeStyle'))
    return [tag, `${readTokens('dateStyle') || -1},${readTokens('timeStyle') || -1}`, `${timeZone}`];
  const [date, time] = [readTokens(...DATE_FIELDS), readTokens(...TIME_FIELDS)];
  const defaults = (dateDefault && date) || (timeDefault && time) ? '' : dateDefault + timeDefault;
  return [tag, date + time + defaults + readTokens('era', 'timeZoneName'), `${timeZone}`];
}

/** @type {(options: any, defaultMin: number, defaultMax: number) => string} */
function formatPrecision(options, defaultMin, defaultMax) {
  const increment = readInteger(options, 'roundingIncrement', 1, 5000) ?? 1;
  const minFraction = readInteger(options, 'minimumFractionDigits', 0, 100);
  const maxFraction = readInteger(options, 'maximumFractionDigits', minFraction ?? 0, 100);
  const minSignificant = readInteger(options, 'minimumSignificantDigits', 1, 21);
  const maxSignificant = readInteger(options, 'maximumSignificantDigits', minSignificant ?? 1, 21);
  const min = minFraction ?? Math.min(defaultMin, maxFraction ?? defaultMin);
  if (increment > 1)
    return `precision-increment/${(increment / 10 ** (maxFraction ?? min)).toFixed(maxFraction ?? min)}`;
  const fraction = `.${'0'.repeat(min).padEnd(maxFraction ?? defaultMax, '#')}`;
  const significant = '@'.repeat(minSignificant ?? 1).padEnd(maxSignificant ?? 21, '#');
  const priority = readToken(options, 'roundingPriority');
  if (priority) return `${fraction}/${significant}${priority}`;
  if ((minSignificant ?? maxSignificant) !== undefined) return significant;
  return options.notation === 'compact' && (minFraction ?? maxFraction) === undefined ? './@#r' : fraction;
}

/**
 * Returns a language tag and a skeleton.
 * @param {unknown} locales @param {any} options @param {boolean} isNegative @param {(currency: string) => number} getCurrencyDigits
 */
export function resolveNumberFormat(locales, options, isNegative, getCurrencyDigits) {
  const { style, notation, numberingSystem, roundingMode } = options;
  let unit = readToken(options, 'style');
  let sign = readToken(options, 'signDisplay');
  let digitCount = style === 'percent' ? 0 : undefined;
  if (style === 'currency' || style === 'unit') {
    if (!/^[a-z-]+$/i.test(options[style] ?? ''))
      throw new TypeError(`${style} is ${describeValue(options[style])}; the style '${style}' requires its identifier`);
    unit += `${options[style]} ${readToken(options, `${style}Display`)}`;
  }
  if (style === 'currency') {
    digitCount = getCurrencyDigits(`${options.currency}`);
    if (readToken(options, 'currencySign') && sign !== 'never') sign = sign ? `accounting-${sign}` : 'accounting';
  }
  const tokens = [
    unit,
    (notation === 'compact' && readToken(options, 'compactDisplay')) || readToken(options, 'notation'),
    formatPrecision(options, digitCount ?? 0, digitCount ?? 3) + readToken(options, 'trailingZeroDisplay'),
    `rounding-mode-${(isNegative && NEGATIVE_ROUNDING_MODES[roundingMode]) || readToken(options, 'roundingMode') || 'half-up'}`,
    `integer-width/*${'0'.repeat(readInteger(options, 'minimumIntegerDigits', 1, 21) ?? 1)}`,
    `sign-${sign || 'auto'}`,
    readToken(options, 'useGrouping'),
  ];
  return [formatTag(locales, [numberingSystem && `nu-${numberingSystem}`]), tokens.join(' ')];
}
