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
  ...['Map', 'Set', 'WeakMap', 'Date', 'Array', 'Float64Array'].map(
    (type) => `const cache = new (class extends ${type} { n = 0; })(); export const next = () => ++cache.n`,
  ),
  ...['[1, 2]', 'new Map()', 'new ArrayBuffer(8)'].map((value) => `const cache = ${value}; export const next = () => (cache.n = (cache.n ?? 0) + 1)`),
  'const ring = Object.assign(new Float64Array(4), { head: { n: 0 } }); export const next = () => ++ring.head.n',
  'const pattern = Object.assign(/a/g, { n: 0 }); export const next = () => ++pattern.n',
  'const list = new Array(2); export const next = () => ((list[Object.keys(list).length] = 1), Object.keys(list).length)',
  'const queue = { a: 1, b: 2 }; export function next() { const [[key, n]] = Object.entries(queue); delete queue[key]; return (queue[key] = n); }',
  'const cache = {}; export const next = () => Object.setPrototypeOf(cache, { n: (cache.n ?? 0) + 1 }).n',
  'const bytes = new ArrayBuffer(0, { maxByteLength: 8 }); export const next = () => (bytes.resize(bytes.byteLength + 1), bytes.byteLength)',
  `const error = Object.assign(new Error(), { stack: '' }); export const next = () => (error.stack += 'a').length`,
  'export const next = Function.prototype.bind.call(function () { return ++this.n; }, { n: 0 })',
  `const { proxy } = Proxy.revocable({}, { n: 0, get(_, key) { if (key === 'id') return ++this.n; } }); export const next = () => proxy.id`,
]) {
  const formatMain = (/** @type {string} */ specifier) => formatScript(`import { next } from '${specifier}'`, 'next()');
  const error = await findProjectError({ 'ids.js': source, 'main.js': formatMain('./ids.js') });
  assertMatches(`${source}: ${error}`, /group 'g' failed: TypeError/);
  const results = await runProject({ 'node_modules/ids/index.js': source, 'main.js': formatMain('ids') });
  assertEqual([source, results], [source, [1, 1]]);
}

// Nodes evaluate a module again, so they would lack a private field's value that the script has set.
const members = '#max = 1; setMax(max) { this.#max = max; } getMax() { return this.#max; }';
for (const value of [
  `new (class { ${members} })()`,
  `new (class extends class { ${members} } { #max = [this]; })()`,
  `class { ${members.replace(/#max = 1|[sg]etMax/g, 'static $&')} }`,
]) {
  for (const [path, specifier, source] of [
    ['limits.js', './limits.js', `export const limits = ${value}`],
    ['node_modules/limits/index.js', 'limits', `exports.limits = ${value}`],
  ]) {
    const createFiles = (/** @type {number} */ max) => ({
      [path]: source,
      'main.js': formatScript(`import { limits } from '${specifier}'; limits.setMax(${max})`, 'limits.getMax()'),
    });
    assertEqual(await runProject(createFiles(1)), [1, 1]);
    assertMatches(await findProjectError(createFiles(85)), /limits.* would have another value in handlers/);
  }
}

for (const iterator of ['(function* () { for (let n = 1; ; ) yield n++; })()', '[1, 2].values()']) {
  const files = { 'node_modules/ids/index.js': `const ids = ${iterator}; export const next = (isUsed) => isUsed && ids.next().value` };
  const statement = `import { next } from 'ids'`;
  assertEqual(await runProject({ ...files, 'main.js': formatScript(statement, 'next(false)') }), [false, false]);
  assertMatches(await findProjectError({ ...files, 'main.js': formatScript(statement, 'next(true)') }), /'ids' in index\.js holds an iterator/);
}

for (const [source, pattern] of [
  ['const ids = (function* () { for (;;) yield 1; })(); export const next = () => ids.next()', /'ids' in ids\.js holds an iterator/],
  ['const seed = Math.random(); export const next = () => seed', /seed in .*ids\.js would have another value/],
  ['const load = async () => {}; export const next = () => void load()', /ids\.js started asynchronous code/],
]) {
  assertMatches(await findProjectError({ 'ids.js': source, 'main.js': formatScript(`import { next } from './ids.js'`, 'next()') }), pattern);
}
