// No call ignores an argument or an option.
import { assertEqual, assertMatches, findProjectError, formatScript, runTwice } from './support.js';

const findScriptError = (/** @type {string} */ text) => findProjectError({ 'main.js': text });

const path = `${args[0]}/reports/verdicts.csv`;
writeTextFile(path, 'first\n', { append: true });
writeTextFile(path, 'second\n', { append: true });
assertMatches(await findScriptError(`writeTextFile('${path}', '', { flag: 'a' })`), /unknown option 'flag'/);
assertEqual([path].map(readTextFile), ['first\nsecond\n']);
writeTextFile(path, 'third\n', undefined);
assertEqual(readTextFile(path), 'third\n');

for (const [call, expected] of [
  [`createTestMailbox('m').advanceTime(5, { unit: 's' })`, /at most 1 arguments/],
  [`createTestMailbox('m').failOver({ site: 'a' })`, /at most 0 arguments/],
  [`createTestMailbox('m', { groups: { ...defineGroup('g', {}), param: 1 } })`, /unknown key 'param'/],
  [`openSender({ site: 'a' }, { timeoutMs: 5 })`, /name must be a string or null/],
]) {
  assertMatches(await findScriptError(String(call)), /** @type {RegExp} */ (expected));
}

const send = `send('alerts', 1, { delayMs: 5 })`;
for (const members of [
  `onMessage(message, c) { c.${send}; }`,
  `onAttach: (c) => [1].forEach(() => c.${send})`,
  `helper(ctx) { ctx.${send}; }`,
]) {
  assertMatches(await findScriptError(`defineGroup('g', { ${members} })`), /ctx.send expects at most 2 arguments, got 3/);
  assertMatches(await findScriptError(`defineGroup('g', ${JSON.stringify(`{ ${members} }`)})`), /ctx.send expects at most 2/);
}
const files = {
  'alerts.js': `export const raise = (ctx) => ctx.${send};`,
  'main.js': formatScript(`import { raise } from './alerts.js'`, 'raise(ctx)'),
};
assertMatches(await findProjectError(files), /alerts.js, line 1: ctx.send expects at most 2/);

// Another object may have a method of that name, and a stored group keeps running.
defineGroup('g', { onMessage: (/** @type {any} */ bus) => bus.send(1, 2, 3) });
assertEqual(runTwice({ name: 'g', source: `{ onMessage(message, ctx) { ctx.${send}; ctx.briefcase = message.body; } }` }), 2);
