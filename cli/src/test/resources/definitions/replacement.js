import { assertEqual, assertMatches, assertThrows, compileGroup, formatHandler, readResult, replaceItems } from './support.js';

const classes = 'class Lower { get kind() { return "lower"; } } class Upper { get kind() { return "upper"; } }';
const files = {
  'limits.js': `${classes}; export { Lower, Upper }`,
  'factory.js': `function define(kind) { class Limit { get kind() { return Limit && kind; } } return Limit; }
    export const Lower = define('lower'), Upper = define('upper')`,
  'node_modules/lower/index.js': 'class Node { get kind() { return "lower"; } } exports.createLower = () => new Node()',
  'node_modules/upper/index.js': 'class Node { get kind() { return "upper"; } } exports.createUpper = () => new Node()',
};
const packages = `import { createLower } from 'lower'; import { createUpper } from 'upper'`;

// The replacement also uses `added`. With 400 values, the briefcase has pages that no run has read.
for (const [statements, stored, added, check, newStatements = statements] of [
  [classes, 'new Upper()', 'new Lower()', 'value instanceof Upper && value.kind === "upper"'],
  [classes, 'new Upper()', 'new Lower()', 'value instanceof Upper', `import { Lower, Upper } from './limits.js'`],
  [`import { Lower, Upper } from './factory.js'`, 'new Upper()', 'new Lower()', 'value.kind === "upper"'],
  [packages, 'createUpper()', 'createLower()', 'value.kind === "upper"'],
  ['class Other {} class Rows extends Array {}', 'Rows.from({ length: index ? 1 : 20000 }, () => 1)', 'new Other()', 'value instanceof Rows'],
  ['const PHASES = { heating: {}, cooling: {} }, OTHER = {}', 'PHASES.cooling', 'OTHER', 'value === PHASES.cooling'],
  ['const P = { a: {}, b: {} }, ORDER = [P.b]', 'ORDER && P.b', 'ORDER', 'value === P.b', 'const P = { a: {}, b: {} }, ORDER = [P.a, P.b]'],
  ['const isHot = () => true, isCold = () => false', 'isHot', 'isCold', 'value === isHot'],
  [`${classes} const LIMIT = new Upper()`, 'LIMIT', 'Upper', 'value.kind === "upper" && value === b.values[0]', `${classes} const LIMIT = new Lower()`],
]) {
  const createValues = `createBriefcase: ({ length }) => ({ values: Array.from({ length }, (_, index) => ${stored}) })`;
  const first = await compileGroup(statements, createValues, files);
  const second = await compileGroup(newStatements, `add: () => ${added}, ${createValues}, ${formatHandler(`b.values.every((value) => ${check})`)}`, files);
  for (const length of [2, 400]) {
    const mailbox = createTestMailbox('m', { groups: first, params: { length }, timeoutMs: 60_000 });
    mailbox.replaceGroup(second);
    assertEqual([statements, length, readResult(mailbox)], [statements, length, true]);
  }
}

const mailbox = createTestMailbox('m', {
  groups: await compileGroup(classes, `createBriefcase: () => ({ limit: new Upper() }), ${formatHandler('b.limit.kind')}`),
});
const members = `add: () => new Lower(), ${formatHandler('b.limit.constructor.name')}`;
const withoutClass = await compileGroup(classes, members);
assertThrows(() => mailbox.replaceGroup(withoutClass), 'GROUP_SUSPENDED', /holds an instance of Upper, which the new code lacks/);
assertEqual(readResult(mailbox), 'upper');
mailbox.replaceGroup(await compileGroup(classes, `migrateBriefcase() {}, ${members}`));
assertEqual(readResult(mailbox), 'Object');

const callRule = '(b.rule ??= [...ITEMS][0])(90)';
for (const [expression, template] of [
  [callRule, '(value) => value > MAX'],
  ['(b.rule ??= [...ITEMS][0]).check(90)', '{ check: (value) => value > MAX }'],
  ['(b.rule ??= new ([...ITEMS][0])()).check(90)', 'class { check(value) { return value > MAX; } }'],
  ['(b.rule ??= [...ITEMS][0].check)(90)', '{ max: MAX, check: createRule(MAX) }'],
]) {
  const [stored, inserted] = ['85', '250'].map((max) => template.replaceAll('MAX', max));
  for (const type of ['Array.from', 'new Set']) {
    assertEqual([template, await replaceItems(expression, `${type}([${stored}])`, `${type}([${inserted}, ${stored}])`)], [template, true]);
  }
}
assertEqual(await replaceItems(callRule, '[(value) => value > 85]', '[(value) => value > 95]'), false);
assertEqual(await replaceItems(callRule, '[function isHot() { return 1; }]', '[() => 2, function isHot() { return 3; }]'), 3);
assertEqual(await replaceItems(callRule, '[createRule(85)]', '[createRule(250), createRule(85)]'), true);

const callSecondRule = '(b.rule ??= ITEMS[1])(100)';
const formatRules = (/** @type {number[]} */ limits) => `[${limits.map((max) => `(value) => value > ${max}`)}]`;
assertEqual(await replaceItems(callSecondRule, formatRules([85, 95]), formatRules([96, 105])), false);
assertEqual(await replaceItems(callSecondRule, formatRules([250, 95]), formatRules([95, 250])), true);
assertEqual(await replaceItems(callSecondRule, formatRules([250, 95, 300]), formatRules([95, 300])), true);
for (const [previousItems, items] of [
  [formatRules([85, 95]), formatRules([95, 105])],
  [formatRules([85, 95, 105]), formatRules([95, 105, 115])],
  [formatRules([85, 95]), formatRules([95, 105, 115])],
  ['[85, 95].map(createRule)', '[85, 250, 96].map(createRule)'],
]) {
  assertMatches(await replaceItems(callSecondRule, previousItems, items).then(String, String), /ambiguous index/);
}
assertEqual(await replaceItems(`(b.pattern ??= ITEMS[0]).test('FATAL')`, '[/FATAL/]', '[/WARN/, /FATAL/]'), true);
