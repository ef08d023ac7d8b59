// Nodes evaluate modules again, so defineGroup must refuse a setting that the script has stored where no export shows it.
import { assertEqual, assertMatches, assertUsableOnlyAfterDefinition, findProjectError, formatScript, runProject } from './support.js';

const source = `let max = 100, min, table, scratch = 0, nextId = 0;
  const options = { max: 100 }, cache = new Map(), shared = (globalThis.sharedOptions ??= {});
  function storeMax(value) { max = value; }
  const createChecker = () => { let limit = 100; return { setLimit(value) { limit = value; }, getLimit: () => limit }; };
  const lookUp = (key) => { table ??= [1]; cache.set(key, table[0]); return table[0] + 0 * nextId++; };
  const api = {
    setMax(value) { max = value; return max; },
    setMin: (value) => void (min = value),
    update(value) { storeMax(value); },
    configure: (values) => Object.assign(options, values),
    share(values) { Object.assign(shared, values); },
    checker: createChecker(),
    other: createChecker(),
    settings: { set max(value) { max = value; } },
    visit(key) { lookUp(key); },
    parse(value) { scratch = value; return scratch; },
    read: () => [max, min ?? shared.min ?? 0, options.max, api.checker.getLimit(), api.other.getLimit(), lookUp('a')].join(),
  };`;
const names = 'setMax, setMin, update, configure, share, checker, settings, visit, parse, read';
for (const exports of [`export const { ${names} } = api`, 'module.exports = api']) {
  const createFiles = (/** @type {string} */ statement) => ({
    'node_modules/limits/index.js': `${source} ${exports};`,
    'main.js': formatScript(`import { ${names} } from 'limits'; ${statement}`, 'read() + parse(0)'),
  });
  for (const statement of [
    'setMax(50)',
    'setMin(5)',
    'update(50)',
    'configure({ max: 50 })',
    'checker.setLimit(50)',
    'share({ max: 50 })',
    'settings.max = 50',
    'function setUp() { setMax(50); } setUp()',
    `const limits = await import('limits'); limits.setMax(50)`,
  ]) {
    assertMatches(`${statement}: ${await findProjectError(createFiles(statement))}`, /would have another value in handlers/);
  }
  Reflect.deleteProperty(globalThis, 'sharedOptions');
  const expected = '100,0,100,100,100,10';
  for (const statement of ['', 'setMax(100)']) {
    assertEqual([statement, await runProject(createFiles(statement))], [statement, [expected, expected]]);
  }
  for (const usage of ['const text = read()', 'visit("b"); read()', 'parse(7)']) await assertUsableOnlyAfterDefinition(createFiles(''), usage, expected);
  const configured = { ...createFiles(''), 'main.js': formatScript(`import { read } from './configured.js'`, 'read()') };
  configured['configured.js'] = `import { read as readAll, setMax } from 'limits'; setMax(50); export const read = () => readAll();`;
  assertMatches(JSON.stringify(await runProject(configured)), /^\["50,/);
}

// The user's own modules have no caches, so it does not matter how the script has changed a closure.
const createOwnFiles = (/** @type {string} */ statement) => ({
  'limits.js': `const create = (limit) => ({ setLimit: (value) => (limit = value), getLimit: () => limit });
    export const nextId = (() => { let id = 0; const startMs = Date.now(); return () => startMs + ++id; })();
    export const nextLimit = ((limit) => () => ++limit)(0);
    export const low = create(5), high = create(100), rules = [85, 95].map((max) => () => max);`,
  'main.js': formatScript(`import { high, low, nextId, nextLimit, rules } from './limits.js'; ${statement}`, 'high.getLimit() + low.getLimit() + rules[0]()'),
});
assertEqual(await runProject(createOwnFiles('nextId(); nextLimit()')), [190, 190]);
for (const statement of ['const limit = high.setLimit(5)', '[6].forEach(low.setLimit)']) {
  assertMatches(await findProjectError(createOwnFiles(statement)), /(limit|max) in .*limits.js would have another value/);
}
for (const [wrapper, path] of [
  ['{ a: { b: { c: limiter } } }', '.a.b.c'],
  ['new Map([[1, limiter]])', '.get(1)'],
  ['((inner) => ({ setLimit: (value) => inner.setLimit(value), getLimit: () => inner.getLimit() }))(limiter)', ''],
]) {
  const files = {
    'limits.js': `const create = (limit) => ({ setLimit: (value) => (limit = value), getLimit: () => limit });
      export const limits = ${wrapper.replace('limiter', 'create(100)')};`,
    'main.js': formatScript(`import { limits } from './limits.js'; limits${path}.setLimit(5)`, `limits${path}.getLimit()`),
  };
  assertMatches(`${wrapper}: ${await findProjectError(files)}`, /would have another value/);
}
