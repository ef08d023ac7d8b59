import { assertMatches, findProjectError, formatScript } from './support.js';

const files = {
  'node_modules/limits/index.js': 'let max = 100; export function setMax(value) { max = value; } export const getMax = () => max;',
  'main.js': formatScript(`import { getMax, setMax } from 'limits'; setMax(50)`, 'getMax()'),
};
assertMatches(await findProjectError(files), /\[50,50]|would have another value/);
