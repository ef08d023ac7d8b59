import { assertEqual, formatScript, runProject } from './support.js';

const files = {
  'node_modules/merge/index.js': 'const assign = Object.assign.bind(); exports.merge = (first, second) => assign({}, first, second);',
  'main.js': formatScript(`import { merge } from 'merge'`, 'merge({ a: 1 }, { b: 2 }).b'),
};
assertEqual(await runProject(files), [2, 2]);
