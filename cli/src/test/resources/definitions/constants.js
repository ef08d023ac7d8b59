import { assertEqual, assertMatches, findProjectError, formatScript, runProject, runTwice } from './support.js';

for (const [statements, expression, expected] of [
  ['const isHot = () => true, CHECKS = [isHot, { other: isHot }]', 'CHECKS[0].name', 'isHot'],
  ['const Upper = class {}, TYPES = [Upper]', 'TYPES[0].name', 'Upper'],
  ['class Phase { static HEATING = new Phase(); } const LIMITS = new Map([[Phase.HEATING, 250]])', 'LIMITS.get(Phase.HEATING)', 250],
  ['class Checks { static isHot() {} } const LIMITS = new Map([[Checks.isHot, 250]])', 'LIMITS.get(Checks.isHot)', 250],
  [`import { Checks } from './checks.js'; const CHECKS = [Checks.isHot]`, 'CHECKS[0] === Checks.isHot', true],
  ['const IDLE = {}; class Phase { static initial = IDLE; }', 'Phase.initial === IDLE', true],
  [`const SETTINGS = Object.defineProperty({}, 'max', { value: 250 })`, '[SETTINGS.max, Object.keys(SETTINGS)]', [250, []]],
  ['const RANGE = { *[Symbol.iterator]() { yield 1; } }', 'Array.from(RANGE)', [1]],
  [`const STEPS = Object.assign([1], { unit: 's' })`, 'Object.keys(STEPS) + STEPS.unit', '0,units'],
  ['const ALL = Uint8Array.of(1, 2, 3), TAIL = ALL.subarray(1)', '[TAIL.buffer === ALL.buffer, TAIL.byteOffset, TAIL[0]]', [true, 1, 2]],
  ['const TAIL = Uint8Array.of(1, 2, 3).subarray(1)', 'new DataView(TAIL.buffer).getUint8(0)', 1],
]) {
  assertEqual([statements, await runProject({ 'checks.js': 'export class Checks { static isHot() {} }', 'main.js': formatScript(statements, expression) })], [statements, [expected, expected]]);
}

const isHot = () => true;
assertEqual(runTwice(defineGroup('g', { checks: [isHot], createBriefcase() { return this.checks[0].name; } })), 'isHot');

for (const statements of [
  'class Limit { getMax() { return 1; } } Object.assign(Limit.prototype, { getMax() { return 2; } })',
  `import { Limit } from './limit.js'; Limit.prototype.getMax = function () { return 2; }`,
  `class Limit {} Object.defineProperty(Limit.prototype, 'getMax', { value: () => 2 })`,
]) {
  const files = { 'limit.js': 'export function Limit() {} Limit.prototype.getMax = function () { return 1; }' };
  assertMatches(await findProjectError({ ...files, 'main.js': formatScript(statements, 'new Limit().getMax()') }), /Limit.* would have another value/);
}
