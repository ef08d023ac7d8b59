// Two factories on one line have a variable of the same name, and handlers use only one of them.
import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const factory = '(count) => ({ next: () => ++count, read: () => count })';
const createFiles = (/** @type {string} */ statement) => ({
  'counters.js': `const createA = ${factory}; const createB = ${factory};
    export const unused = createB(1);
    export const used = createA(1);`,
  'main.js': formatScript(`import { unused, used } from './counters.js'; ${statement}`, 'used.read()'),
});
assertEqual(await runProject(createFiles('unused.next()')), [1, 1]);
assertMatches(await findProjectError(createFiles('used.next()')), /would have another value/);
