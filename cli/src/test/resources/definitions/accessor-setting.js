import { assertMatches, findProjectError, formatScript } from './support.js';

const files = {
  'node_modules/limits/index.js': 'let max = 100; export const limit = (value) => (max = value ?? max), isHot = (value) => value > limit();',
  'main.js': formatScript(`import { isHot, limit } from 'limits'; const max = limit(50)`, 'isHot(80)'),
};
assertMatches(await findProjectError(files), /\[true,true]|would have another value/);
