import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const ACCESSORS = '{ set: (value) => (max = value), get: () => max }';
/** @type {(statements: string) => string} No analysis of the top level finds a method's scope. */
const wrapInMethod = (statements) => `export const limit = ({ create() { ${statements} } }).create();`;

/** @param {string} path @param {string} specifier @param {string} source */
async function assertSettingIsRefused(path, specifier, source) {
  const createFiles = (/** @type {string} */ statement) => ({
    [path]: source,
    'main.js': formatScript(`import { limit } from '${specifier}'; ${statement}`, 'limit.get()'),
  });
  assertEqual([source, await runProject(createFiles(''))], [source, [100, 100]]);
  assertMatches(`${source}: ${await findProjectError(createFiles('limit.set(50)'))}`, /would have another value/);
}

const blocks = [
  `export let limit; { let max = 100; limit = ${ACCESSORS}; }`,
  `export let limit; for (let max of [100]) limit = ${ACCESSORS};`,
  `export let limit; try { throw 100; } catch (max) { limit = ${ACCESSORS}; }`,
  `export let limit; switch (1) { case 1: let max = 100; limit = ${ACCESSORS}; }`,
];
for (const source of blocks) await assertSettingIsRefused('limits.js', './limits.js', source);
for (const source of [
  ...blocks,
  `export const { limit } = { get limit() { let max = 100; return ${ACCESSORS}; } };`,
  wrapInMethod(`if (true) { let max = 100; return ${ACCESSORS}; }`),
  wrapInMethod('const options = { max: 100 }; return { set(value) { const alias = options; alias.max = value; }, get: () => options.max };'),
  wrapInMethod('let options = null; return { set: (max) => (options = { max }), get: () => options?.max ?? 100 };'),
  wrapInMethod('const state = { _options: { max: 100 } }; return { set: (max) => (state._options.max = max), get: () => state._options.max };'),
  wrapInMethod('const options = Object.create(null); return { set: (max) => (options.max = max), get: () => options.max ?? 100 };'),
  wrapInMethod('const values = Int32Array.of(100); return { set: (max) => values.fill(max), get: () => values[0] };'),
]) {
  await assertSettingIsRefused('node_modules/limits/index.js', 'limits', source);
}
