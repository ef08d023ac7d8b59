import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const source = `export class Lower {}
  export class Upper {}
  export const settings = { pattern: /FATAL/, isViolation: (value) => value > 100, rule: new Lower(), round: Math.floor };
  export const FAHRENHEIT = Symbol('unit'), CELSIUS = Symbol('unit');
  class Limits extends Map {}
  Object.assign(settings, { unit: CELSIUS, limits: new Limits([['max', 250]]), view: new DataView(new ArrayBuffer(2)) });
  settings.range = { get max() { return 250; } };
  export const isAbove = (max, value) => value > max;
  settings.isHot = isAbove.bind(null, 250);
  settings.rules = [(value) => value > 85, (value) => value < 5];
  let convert = (value) => value;
  export function setConverter(converter) { convert = converter; }
  export function invertValues() { convert = (value) => -value; }
  export const check = (value) => settings.isViolation(convert(value));`;
const createFiles = (/** @type {string} */ statement) => ({
  'settings.js': source,
  'main.js': formatScript(`import { check, FAHRENHEIT, invertValues, isAbove, setConverter, settings, Upper } from './settings.js'; ${statement}`, 'check(90)'),
});

assertEqual(await runProject(createFiles('')), [false, false]);
for (const statement of [
  'settings.pattern = /FATAL/i',
  'settings.isViolation = (value) => value > 85',
  'settings.rule = new Upper()',
  'settings.round = Math.ceil',
  'const convert = (value) => 2 * value; setConverter(convert)',
  'invertValues()',
  'settings.unit = FAHRENHEIT',
  'settings.unit = Symbol.for("unit")',
  'settings.limits.set("max", 85)',
  'settings.view.setUint8(0, 85)',
  'Object.defineProperty(settings.range, "max", { get: () => 85 })',
  'Object.defineProperty(settings.range, "min", { get: () => 5 })',
  'settings.rules.reverse()',
  'settings.isHot = isAbove.bind(null, 85)',
]) {
  assertMatches(`${statement}: ${await findProjectError(createFiles(statement))}`, /would have another value in handlers/);
}
