import { assertEqual, assertMatches, findProjectError, formatScript, importProject, runProject, runTwice } from './support.js';

const files = {
  'limits.json': '{\n  "max": 85\n}',
  'phases.js': `const IDLE = { name: 'idle' };
    export const phases = { IDLE }, isIdle = (phase) => phase === IDLE;
    export const createDefinition = () => ({ createBriefcase: () => isIdle(IDLE) });
    export function fail() { throw new Error('offline'); }
    export function unused() { return 'UNUSED'; }
    export default class { get size() { return 3; } }`,
  'barrel.js': `export * from './phases.js'; export * as even from './even.js'; export { default as Sized } from './phases.js';
    import limits from './limits.json' with { type: 'json' }; export const getLimits = () => ({ limits });`,
  'even.js': `import { isOdd } from './odd.js'; export function isEven(n) { return n === 0 || isOdd(n - 1); }`,
  'odd.js': `import * as even from './even.js'; export const isOdd = (n) => n !== 0 && even.isEven(n - 1);`,
  'config.js': 'const count = args.length; export const getCount = () => count;',
  'node_modules/@lab/esm/package.json': '{ "exports": { ".": { "types": "./a.d.ts", "import": "./lib/index.mjs" }, "./units/*": "./lib/*.mjs" } }',
  'node_modules/@lab/esm/lib/index.mjs': `import { sum } from 'common'; export const mean = (values) => sum(values) / values.length;`,
  'node_modules/@lab/esm/lib/kelvin.mjs': 'const ZERO = 273; export default (celsius) => celsius + ZERO;',
  'node_modules/common/package.json': '{ "main": "lib/main" }',
  'node_modules/common/lib/main.js': `try { require('fs'); } catch {}
    exports.sum = (values) => values.reduce(require('./add'), require('../zero.json'));`,
  'node_modules/common/lib/add/index.js': `(function (factory) { if (typeof module === 'object') module.exports = factory(); else window.add = factory(); })
    (() => (a, b) => (process.env.NODE_ENV ? a + b : 0));`,
  'node_modules/common/zero.json': '0',
};

for (const [statements, expression, expected] of [
  [`import limits from './limits.json' with { type: 'json' }; import { getLimits } from './barrel.js'`, 'getLimits().limits === limits && limits.max', 85],
  [`import { phases, isIdle } from './phases.js'; const steps = [phases.IDLE]`, 'isIdle(steps[0])', true],
  [`import * as all from './barrel.js'`, 'all.even.isEven(4) && all.isIdle(all.phases.IDLE) && new all.Sized().size', 3],
  [`import * as odd from './odd.js'; const helpers = { odd }`, 'helpers.odd.isOdd(3)', true],
  [`import limits from './limits.json'`, 'limits.max', 85],
  [`import { getCount } from './config.js'`, 'getCount()', 1],
  [`import { mean } from '@lab/esm'; const local = mean([1, 3])`, 'mean([local, 4])', 3],
  [`import toKelvin from '@lab/esm/units/kelvin'`, 'toKelvin(1)', 274],
  [`import common, { sum } from 'common'`, 'common.sum === sum && sum([1, 2])', 3],
  [`const { sum } = await import('common')`, 'sum([1, 2])', 3],
]) {
  const actual = await runProject({ ...files, 'main.js': formatScript(statements, expression) });
  assertEqual([statements, actual], [statements, [expected, expected]]);
}

const factory = `import { createDefinition } from './phases.js'; export default defineGroup('g', createDefinition());`;
const [first, second] = [await importProject({ ...files, 'main.js': factory }), await importProject({ ...files, 'main.js': factory })];
assertEqual(runTwice(first.default), true);
assertEqual(second.default.source, first.default.source);
assertEqual(first.default.source.includes('UNUSED'), false);

for (const [statements, expression, pattern] of [
  [`import { fail } from './phases.js'`, 'fail()', /offline\n {4}at fail \(.*phases\.js:4\)\n {4}at onMessage \(.*main\.js:2\)$/],
  [`import { phases, isIdle } from './phases.js'; phases.IDLE.name = 'off'`, 'isIdle(1)', /IDLE\["name"\] in .*phases\.js would have another value/],
  [`import 'node:fs'`, '1', /cannot find module 'node:fs' from .*main\.js/],
]) {
  assertMatches(await findProjectError({ ...files, 'main.js': formatScript(statements, expression) }), pattern);
}
