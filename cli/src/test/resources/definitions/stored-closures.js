// The results of one factory have the same source text, so only their captured values identify the stored one.
import { assertEqual, assertMatches, replaceItems } from './support.js';

const storedRule = '(b.rule ??= ITEMS[1])';
const isAbove = '((max, value) => value > max)';
for (const [factory, call] of [
  ['createRule', '(100)'],
  ['(max) => { const limits = { max }; return function check(value) { return check && value > limits.max; }; }', '(100)'],
  ['(max) => { const rule = createRule(max); const check = (value) => check && rule(value); return check; }', '(100)'],
  [`(max) => ${isAbove}.bind(null, max)`, '(100)'],
  ['(max) => ({ check: createRule(max) })', '.check(100)'],
  ['(max) => new (class Rule { #max = max; check(value) { return value > this.#max; } })()', '.check(100)'],
]) {
  const replaceLimits = (/** @type {number[]} */ previous, /** @type {number[]} */ limits) =>
    replaceItems(storedRule + call, `[${previous}].map(${factory})`, `[${limits}].map(${factory})`).catch(String);
  for (const limits of [[250, 95, 300], [95, 250], [250, 300, 95], [95]]) {
    assertEqual([factory, limits, await replaceLimits([250, 95], limits)], [factory, limits, true]);
  }
  assertEqual([factory, await replaceLimits([85, 95], [85, 105])], [factory, false]);
  assertMatches(`${factory}: ${await replaceLimits([85, 95], [95, 105])}`, /which the new code lacks/);
}

// All closures capture one table, which changes with the list.
const formatLimits = (/** @type {string[]} */ keys) => JSON.stringify(Object.fromEntries(keys.map((key) => [key, { max: key === 'warm' ? 85 : 250 }])));
for (const [rules, call] of [
  ['Object.keys(limits).map((key) => ({ key, check: (value) => value > limits[key].max }))', '.check(100)'],
  ['Object.keys(limits).map((key) => (value) => value > limits[key].max)', '(100)'],
  ['Object.values(limits).map((limit) => (value) => limits && value > limit.max)', '(100)'],
]) {
  const formatRules = (/** @type {string[]} */ keys) => `((limits) => ${rules})(${formatLimits(keys)})`;
  for (const keys of [['fatal', 'warm', 'hot'], ['warm', 'fatal']]) {
    assertEqual([rules, keys, await replaceItems(storedRule + call, formatRules(['fatal', 'warm']), formatRules(keys))], [rules, keys, true]);
  }
}
