import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const source = `export class Lower {}
  export class Upper {}
  export const settings = { pattern: /FATAL/, isViolation: (value) => value > 100, rule: new Lower(), round: Math.floor };
  let convert = (value) => value;
  export function setConverter(converter) { convert = converter; }
  export function invertValues() { convert = (value) => -value; }
  export const check = (value) => settings.isViolation(convert(value));`;
const createFiles = (/** @type {string} */ statement) => ({
  'settings.js': source,
  'main.js': formatScript(`import { check, invertValues, setConverter, settings, Upper } from './settings.js'; ${statement}`, 'check(90)'),
});

assertEqual(await runProject(createFiles('')), [false, false]);
for (const statement of [
  'settings.pattern = /FATAL/i',
  'settings.isViolation = (value) => value > 85',
  'settings.rule = new Upper()',
  'settings.round = Math.ceil',
  'const convert = (value) => 2 * value; setConverter(convert)',
  'invertValues()',
]) {
  assertMatches(`${statement}: ${await findProjectError(createFiles(statement))}`, /would have another value in handlers/);
}
