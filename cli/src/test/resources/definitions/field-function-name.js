import { assertEqual, formatScript, runProject } from './support.js';

const files = {
  'limits.js': 'export class Limit { max = 1; isAbove = (value) => value > this.max; }',
  'main.js': formatScript(`import { Limit } from './limits.js'`, 'new Limit().isAbove.name'),
};
assertEqual(await runProject(files), ['isAbove', 'isAbove']);
