import { assertEqual, assertMatches, assertUsableOnlyAfterDefinition, compileGroup, findProjectError, formatScript, runTwice } from './support.js';

const files = {
  'node_modules/limits/index.js': 'let max = 100; export const setMax = (value) => (max = value), getMax = () => max;',
  'main.js': formatScript(`import { getMax, setMax } from 'limits'; const max = setMax(50)`, 'getMax()'),
};
assertMatches(await findProjectError(files), /\[50,50]|would have another value/);

const library = {
  'node_modules/limits/index.js': `let max = 100, position = 0, lastText; const options = { max: 100 }, rules = [], lengths = new Map();
    const store = (value) => (max = value), validate = (value) => store(Number(value)), peek = () => lastText[position];
    export const setMax = (value) => validate(value), configure = (values) => Object.assign(options, values), addRule = (rule) => rules.push(rule);
    export const read = () => max + options.max + rules.length;
    export function parse(text) { lastText = text; for (position = 0; peek() !== undefined; ) position++; return position; }
    export const measure = (text) => lengths.get(text) ?? lengths.set(text, parse(text)).get(text);`,
};
const imports = `import { addRule, configure, measure, parse, read, setMax } from 'limits'`;
const createFiles = (/** @type {string} */ statement, expression = `read() + measure('a')`) => ({
  ...library,
  'main.js': formatScript(`${imports}; ${statement}`, expression),
});
for (const statement of ['setMax(50)', '[50].map(setMax)', 'const result = configure({ max: 50 })', 'const count = addRule(1)']) {
  assertMatches(`${statement}: ${await findProjectError(createFiles(statement))}`, /would have another value/);
}
assertMatches(await findProjectError(createFiles('setMax(50)', 'message.body > 5 ? setMax(70) : read()')), /would have another value/);
await assertUsableOnlyAfterDefinition(createFiles(''), `const lengths = [parse('abc'), measure('abcd'), setMax(100)]`, 201);
const members = 'createBriefcase: () => [], onMessage(message, ctx) { setMax(50); ctx.briefcase.push(read()); }';
assertEqual(runTwice(await compileGroup(imports, members, library)), [150, 150]);

// A cache inside a setting, as in mustache, and a table that another entry point fills, as in pako.
const caches = {
  'node_modules/views/index.js': `class Writer { templates = { entries: {} }; render(text) { return (this.templates.entries[text] ??= text); } }
    const writer = new Writer(), table = [0];
    export const setTemplates = (templates) => (writer.templates = templates), render = (text) => writer.render(text);
    export function initialize() { table[0] = 1; return true; }
    export const lookUp = () => table[0];`,
  'main.js': formatScript(`import { initialize, lookUp, render } from 'views'`, `initialize() && render('a') + lookUp()`),
};
await assertUsableOnlyAfterDefinition(caches, `const results = [render('b'), initialize()]`, 'a1');
const parsed = {
  'node_modules/views/index.js': `const writer = { _cache: {} };
    export const parse = (text) => (writer._cache[text] ??= text);`,
  'main.js': formatScript(`import { parse } from 'views'`, `['a', 'b'].map(parse).join('')`),
};
await assertUsableOnlyAfterDefinition(parsed, `parse('b')`, 'ab');

// As in d3-format, the reader of a scratch variable calls its writer through a table.
const table = {
  'node_modules/formats/index.js': `let exponent;
    function scale(value) { exponent = Math.floor(Math.log10(value) / 3); return value / 1000 ** exponent; }
    const types = { s: scale };
    export const format = (type, value) => types[type](value) + ' kM'[exponent];`,
  'main.js': formatScript(`import { format } from 'formats'`, `format('s', 5e6)`),
};
await assertUsableOnlyAfterDefinition(table, `const text = format('s', 2000)`, '5M');

// Copying the functions of a table does not call them.
const copied = {
  'node_modules/limits/index.js': `var limit = 100;
    function setLimit(value) { var previous = limit; limit = value; return previous; }
    function isHot(value) { return value > limit; }
    var api = { setLimit: setLimit, isHot: isHot };
    Object.keys(api).forEach(function (name) { exports[name] = api[name]; });`,
  'main.js': formatScript(`import limits from 'limits'; const previous = limits.setLimit(50)`, 'limits.isHot(80)'),
};
assertMatches(await findProjectError(copied), /would have another value/);

// A copy in a local table may be called.
const selected = {
  ...table,
  'node_modules/formats/index.js': `let exponent;
    function scale(value) { exponent = Math.floor(Math.log10(value) / 3); return value / 1000 ** exponent; }
    const types = { s: scale };
    export function format(type, value) { const copy = {}; copy[type] = types[type]; return copy[type](value) + ' kM'[exponent]; }`,
};
await assertUsableOnlyAfterDefinition(selected, `const text = format('s', 2000)`, '5M');
