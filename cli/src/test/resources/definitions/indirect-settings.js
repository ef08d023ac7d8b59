import { assertMatches, assertUsableOnlyAfterDefinition, findProjectError, formatScript } from './support.js';

const source = `let isRounding = false, hasWarned = false;
  export const enableRounding = () => (isRounding = true), read = () => isRounding;
  export function parse(text) { if (!hasWarned) hasWarned = true; return text.length; }`;
const createFiles = (/** @type {string} */ call) => ({
  'node_modules/units/index.js': source,
  'main.js': formatScript(`import { enableRounding, parse, read } from 'units'; const result = ${call}`, `parse('a') && read()`),
});
assertMatches(await findProjectError(createFiles('enableRounding()')), /\[true,true]|would have another value/);
await assertUsableOnlyAfterDefinition(createFiles('0'), `parse('b')`, false);
