import { assertMatches, findProjectError, formatScript } from './support.js';

const source = `let isRounding = false; const config = { units: {} };
  export const enableRounding = () => (isRounding = true), addUnit = (name) => (config.units[name] = 1);
  export const read = () => isRounding || 'km' in config.units;`;
for (const call of ['enableRounding()', `addUnit('km')`]) {
  const main = formatScript(`import { addUnit, enableRounding, read } from 'units'; const result = ${call}`, 'read()');
  assertMatches(await findProjectError({ 'node_modules/units/index.js': source, 'main.js': main }), /\[true,true]|would have another value/);
}
