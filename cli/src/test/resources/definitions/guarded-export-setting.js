import { assertMatches, findProjectError, formatScript } from './support.js';

const files = {
  'node_modules/limits/index.js': `var limit = 100;
    function setLimit(value) { var previous = limit; limit = value; return previous; }
    function isHot(value) { return value > limit; }
    var api = { setLimit: setLimit, isHot: isHot };
    Object.keys(api).forEach(function (name) { if (typeof api[name] === 'function') exports[name] = api[name]; });`,
  'main.js': formatScript(`import limits from 'limits'; const previous = limits.setLimit(50)`, 'limits.isHot(80)'),
};
assertMatches(await findProjectError(files), /\[true,true]|would have another value/);
