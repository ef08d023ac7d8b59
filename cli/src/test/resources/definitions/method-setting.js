// The scope of a package's method does not report its variables.
import { assertMatches, findProjectError, formatScript } from './support.js';

const files = {
  'node_modules/checkers/index.js': `class Checkers { static create(max) { return { setMax: (value) => (max = value), getMax: () => max }; } }
    export const checker = Checkers.create(100);`,
  'main.js': formatScript(`import { checker } from 'checkers'; checker.setMax(50)`, 'checker.getMax()'),
};
assertMatches(await findProjectError(files), /\[50,50]|would have another value/);
