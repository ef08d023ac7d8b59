// Release 0.5.0 printed a definition as a tree: an alias became two objects, and an arrow function got the name of its key.
import { assertEqual, compileGroup, formatHandler, readResult } from './support.js';

const statements = 'const isHot = (value) => value > 85, idle = { name: "idle" }';
const members = 'phases: { idle }, initialPhase: idle, steps: [idle, {}, idle], checks: { warm: isHot }, rules: [isHot]';
const treeMembers = members
  .replace('{ idle }', '{ idle: idle }')
  .replaceAll(/idle(?!:)/g, '{ name: "idle" }')
  .replaceAll('isHot', '(value) => value > 85');

for (const length of [0, 5000]) {
  const filler = `...Array.from({ length: ${length} }, (_, index) => [index, 0])`;
  for (const [stored, check] of [
    ['[this.initialPhase, this.phases.idle]', 'b.stored[0] === this.initialPhase && b.stored[1] === this.phases.idle'],
    ['[this.steps, this.steps[2], this.steps[0]]', 'b.stored[0] === this.steps && b.stored[1] === this.steps[2] && b.stored[2] === this.steps[0]'],
    ['[this.checks.warm, this.checks, this.rules[0]]', 'b.stored[0] === this.checks.warm && b.stored[1] === this.checks && b.stored[2](90)'],
    [`[this.initialPhase, new Map([${filler}, [this.phases.idle, 1]])]`, 'b.stored[1].get(this.phases.idle) === 1'],
    // Two keys must not become one.
    [`new Map([${filler}, [this.initialPhase, 1], [this.phases.idle, 2]])`, `b.stored.size === ${length + 2}`],
    ['[new Set([this.initialPhase, this.phases.idle])]', 'b.stored[0].size === 2'],
  ]) {
    const handlers = `createBriefcase() { return { stored: ${stored}, text: 'x'.repeat(${length}) }; }, ${formatHandler(check)}`;
    const mailbox = createTestMailbox('m', { groups: defineGroup('g', `{ ${treeMembers}, ${handlers} }`), timeoutMs: 60_000 });
    mailbox.replaceGroup(await compileGroup(statements, `${members}, ${handlers}`));
    assertEqual([stored, length, readResult(mailbox)], [stored, length, true]);
  }
}

const bundleHandlers = `createBriefcase() { return { check: this.checks.warm }; }, ${formatHandler('b.check(LIMIT)')}`;
const compileBundle = (/** @type {string} */ check) =>
  compileGroup(`${statements}; const LIMIT = 90`, `checks: { warm: ${check} }, ${bundleHandlers}`);
const mailbox = createTestMailbox('m', { groups: await compileBundle('(value) => value > 85') });
mailbox.replaceGroup(await compileBundle('isHot'));
assertEqual(readResult(mailbox), true);
