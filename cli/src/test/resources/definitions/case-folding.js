// Compares regular expressions that ignore case in a handler with those of the script, whose engine has Unicode data.
import { assertEqual } from './support.js';

function listMatches() {
  const letters = [...'aAkKsSzZ-^[]\\_1\u017f\u212a\u03c9\u03a9\u2126\u00df\u1e9e\u00e5\u212b\u00b5\u03bc\u03c2\u03a3\u0131\u0130iI\u{10400}\u{10428}'];
  const patterns = String.raw`k K s i \u212a \u{2126} \xdf \ud801\udc00 [a-z] [^a-z] [k-] [-k] [a-k-z] [^-k] [[-k] [!-~] [\t-K] [(?<k>] \p{Lu} [^\p{Ll}]
    [\u03b1-\u03c9] (?<ks>k)\k<ks>? (?<!s)k{1,2} (?=s). \[ [\]k] [\d\u00e5] \cK|\s \P{Lu} [\P{Ll}] [^\P{Lu}] (?-i:k)|\u03c9 (?-i:(?i:k)|s) \w \W [^\w] (.)\1 (?<c>.).\k<c>`.split(/\s+/);
  const expressions = [
    ...[...patterns, ...letters.slice(14)].map((pattern) => new RegExp(`^(?:${pattern})$`, 'iu')),
    ...String.raw`k [[a-k][s]] [^k] [[a-z]--k] [\p{L}--[\u03c9]] [[a-z]&&\u212a] [\u03c9&&\p{Lu}] \P{Lu} [\P{Ll}1]`.split(' ').map((pattern) => new RegExp(pattern, 'iv')),
    /[k\u03c9]|s/iu,
    new RegExp(/k/iu, 'u'),
    new RegExp(/k/u, 'iu'),
    new RegExp(/k/iu),
    new RegExp('(?i:k)|s', 'u'),
  ];
  return expressions.map(
    (expression) => `${expression.source.length < 40 && !/p\{/i.test(expression.source) ? expression : ''} ${letters.filter((letter) => expression.test(letter))} ${`${letters.join('')}`.replace(new RegExp(expression.source.replace(/^\^|\$$/g, ''), `g${expression.flags}`), '.')}`,
  );
}

/** The captures and positions of a match are those of the original text. */
function listCaptures() {
  const text = 'a \u{10400}\u{10428} \u2126\u03c9 \u212ak';
  return [/(?<letter>.)\k<letter>(x)?/giu, /\b(\w)\B/dgiu, /[\q{kk}]/giv].flatMap((pattern) =>
    [...text.matchAll(pattern)].map((match) => [[...match], match.index, match.input, match.groups?.letter, match.indices?.[1], pattern.exec(text)?.[0], pattern.lastIndex].join()),
  );
}
assertEqual(createTestMailbox('m', { groups: defineGroup('g', { createBriefcase: () => listCaptures() }) }).getBriefcase('g'), listCaptures());

function listStringMatches() {
  const texts = ['k', '\u212a', 'kK', '\u212ak', 'sS', '\u03a9x', '\u2126X', '\u{10400}', '\u00df', '\u00ff', '_', '\x7f', '\u00c5x'];
  return String.raw`\q{\u212a} ^\q{\u212a|_} \q{a|\u212ak|\u2126x} \q{\u017f\u017f|\u03c9x} \q{\u{10428}|\u1e9e|_} \q{kk|ss}--\q{\u212ak} \q{\u212bx}`
    .split(' ')
    .map((set) => `${set} ${texts.filter((text) => new RegExp(`^[${set}]$`, 'iv').test(text))}`);
}
assertEqual(createTestMailbox('m', { groups: defineGroup('g', { createBriefcase: () => listStringMatches() }), timeoutMs: 60_000 }).getBriefcase('g'), listStringMatches());

const group = defineGroup('g', { createBriefcase: () => listMatches() });
const actual = createTestMailbox('m', { groups: group, timeoutMs: 60_000 }).getBriefcase('g');
for (const [index, expected] of listMatches().entries()) assertEqual(actual[index], expected);
