// The bundle instruments the initializer of a field whose arrow function uses `this`, which changes the function's name.
import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const createFiles = (/** @type {string} */ statement) => ({
  'limits.js': 'class Limit { max = 1; isAbove = (value) => value > this.max; } export const limit = new Limit();',
  'main.js': formatScript(`import { limit } from './limits.js'; ${statement}`, 'limit.isAbove(message.body)'),
});
assertEqual(await runProject(createFiles('')), [false, true]);
assertMatches(await findProjectError(createFiles('limit.isAbove = () => true')), /would have another value/);
