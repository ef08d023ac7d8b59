import { assertMatches, findProjectError, formatScript } from './support.js';

const files = {
  'node_modules/units/index.js': `const config = { units: {} }; export const addUnit = (name) => (config.units[name] = 1), read = () => 'km' in config.units;`,
  'main.js': formatScript(`import { addUnit, read } from 'units'; const result = addUnit('km')`, 'read()'),
};
assertMatches(await findProjectError(files), /\[true,true]|would have another value/);
