import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

// In each of these modules, the first call of next() returns 1 and a second call would not.
for (const source of [
  'let n = 0; export const next = () => ++n',
  'export let n = 0; export function next() { [n] = [n + 1]; return n; }',
  'export const next = ((n) => () => ++n)(0)',
  'export const next = (function () { const list = []; return () => list.push(0); })()',
  'export const next = function () { return () => ++this.n; }.call({ n: 0 })',
  'export const next = function () { return ++this.n; }.bind({ n: 0 })',
  'export let next; for (let n = 0; !next; ) next = () => ++n',
  'export let next; try { throw [0]; } catch (list) { next = () => ++list[0]; }',
  'export let next; switch (1) { case 1: let n = 0; next = () => ++n; }',
  'const seen = new Set(); export const next = () => seen.add({}).size',
  'const table = new Map([[0, { n: 0 }]]); export const next = () => ++table.get(0).n',
  'const cache = {}; export const next = () => (cache.n = (cache.n ?? 0) + 1)',
  'const counts = new Float64Array(1); export const next = () => ++counts[0]',
  'const date = new Date(0); export const next = () => date.setTime(+date + 1)',
  'const counts = new WeakMap(); export const next = () => counts.set(next, (counts.get(next) ?? 0) + 1).get(next)',
  'const states = new WeakMap([[Math, { n: 0 }]]); export const next = () => ++states.get(Math).n',
  'const ids = new (class { #n = 0; take() { return ++this.#n; } })(); export const next = () => ids.take()',
  'export function next() { return ++next.n; } next.n = 0',
]) {
  const formatMain = (/** @type {string} */ specifier) => formatScript(`import { next } from '${specifier}'`, 'next()');
  const error = await findProjectError({ 'ids.js': source, 'main.js': formatMain('./ids.js') });
  assertMatches(`${source}: ${error}`, /group 'g' failed: TypeError/);
  const results = await runProject({ 'node_modules/ids/index.js': source, 'main.js': formatMain('ids') });
  assertEqual([source, results], [source, [1, 1]]);
}

for (const [source, pattern] of [
  ['const ids = (function* () { for (;;) yield 1; })(); export const next = () => ids.next()', /'ids' in ids\.js holds an iterator/],
  ['const seed = Math.random(); export const next = () => seed', /seed in .*ids\.js would have another value/],
  ['const load = async () => {}; export const next = () => void load()', /ids\.js started asynchronous code/],
]) {
  assertMatches(await findProjectError({ 'ids.js': source, 'main.js': formatScript(`import { next } from './ids.js'`, 'next()') }), pattern);
}
