import { assertMatches, findProjectError, formatScript } from './support.js';

const files = {
  'node_modules/limits/index.js': 'let max = 100; export const setMax = (value) => (max = value), getMax = () => max;',
  'main.js': formatScript(`import { getMax, setMax } from 'limits'; const max = setMax(50)`, 'getMax()'),
};
assertMatches(await findProjectError(files), /\[50,50]|would have another value/);
