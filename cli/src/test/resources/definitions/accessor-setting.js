import { assertMatches, assertUsableOnlyAfterDefinition, findProjectError, formatScript } from './support.js';

for (const limit of ['const limit = (value) => (max = value ?? max)', 'function limit(value) { if (arguments.length > 0) max = value; return max; }']) {
  const files = {
    'node_modules/limits/index.js': `let max = 100; export ${limit}; export const isHot = (value) => value > limit();`,
    'main.js': formatScript(`import { isHot, limit } from 'limits'; const max = limit(50)`, 'isHot(80)'),
  };
  assertMatches(await findProjectError(files), /\[true,true]|would have another value/);
}

// A call without arguments assigns these scratch variables too.
const scratch = {
  'node_modules/texts/index.js': `let first, second;
    export function measure(text) { first = text; return String(first).length; }
    export function count(text = '') { if (text !== null) second = text; return second.length; }
    export const measureNothing = () => measure() + count();`,
  'main.js': formatScript(`import { count, measure, measureNothing } from 'texts'`, 'measureNothing()'),
};
await assertUsableOnlyAfterDefinition(scratch, `const total = measure('a') + count('b')`, 9);
