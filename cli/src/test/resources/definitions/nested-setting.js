import { assertMatches, findProjectError, formatScript } from './support.js';

const files = {
  'node_modules/units/index.js': `const config = { units: {} }; export const addUnit = (name) => (config.units[name] = 1), read = () => 'km' in config.units;`,
  'main.js': formatScript(`import { addUnit, read } from 'units'; const result = addUnit('km')`, 'read()'),
};
assertMatches(await findProjectError(files), /\[true,true]|would have another value/);

// Only the `this` of a bound function leads to this setting.
const bound = {
  'limits.js': `const bindTo = (state) => [function (max) { this.max = max; }.bind(state), function () { return this.max; }.bind(state)];
    export const [setMax, getMax] = bindTo({ max: 100 });`,
  'main.js': formatScript(`import { getMax, setMax } from './limits.js'; setMax(50)`, 'getMax()'),
};
assertMatches(await findProjectError(bound), /would have another value/);

// As in d3-format, the setting is a new closure with the text of the old one.
const replaced = {
  'node_modules/formats/index.js': `export let format;
    const createFormat = (unit) => (value) => value + unit;
    export const setUnit = (unit) => (format = createFormat(unit));
    setUnit('C');`,
  'main.js': formatScript(`import { format, setUnit } from 'formats'; setUnit('F')`, 'format(1)'),
};
assertMatches(await findProjectError(replaced), /format in .* would have another value/);
