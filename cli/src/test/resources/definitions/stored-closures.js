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
