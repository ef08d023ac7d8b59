// A module that throws before it initializes an export must not affect later definitions.
import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const files = { 'optional.js': `throw new Error('not installed'); export const limit = 1;`, 'main.js': `import './optional.js';` };
assertMatches(await findProjectError(files), /not installed/);
assertEqual(await runProject({ 'limits.js': 'export const getMax = () => 5;', 'main.js': formatScript(`import { getMax } from './limits.js'`, 'getMax()') }), [5, 5]);
