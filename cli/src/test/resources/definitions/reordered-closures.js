import { assertMatches, findProjectError, formatScript } from './support.js';

const files = {
  'limits.js': 'export const rules = [85, 95].map((max) => () => max);',
  'main.js': formatScript(`import { rules } from './limits.js'; rules.reverse()`, 'rules[0]()'),
};
assertMatches(await findProjectError(files), /\[95,95]|would have another value/);
