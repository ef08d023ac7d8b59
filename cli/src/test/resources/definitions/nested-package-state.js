import { assertEqual, compileGroup, formatHandler, readResult } from './support.js';

const group = await compileGroup(`import { createTagged } from 'parser'`, `createBriefcase: () => createTagged('oven'), ${formatHandler('b._parser._tags ?? []')}`, {
  'node_modules/parser/index.js': `class Parser { pattern = /a/; }
    const parser = new Parser();
    export const createTagged = (tag) => ({ _parser: Object.assign(parser, { _tags: [tag] }) });`,
});
assertEqual(readResult(createTestMailbox('m', { groups: group })), ['oven']);

// The same holds for an instance that keeps code in a `_` property, and for the members of its `_` objects.
const source = `class Parser { _pattern = /a/; _units = {}; addTag(tag) { this._tags = [{ tag }]; return this; } addUnit(name) { this._units[name] = 'V'; return this; } }
  export const parser = new Parser();`;
for (const [call, expected] of [
  [`addTag('oven')`, [[{ tag: 'oven' }], {}]],
  [`addUnit('oven')`, [null, { oven: 'V' }]],
]) {
  const members = `createBriefcase: () => ({ held: parser.${call} }), ${formatHandler('[b.held._tags ?? null, b.held._units]')}`;
  const held = await compileGroup(`import { parser } from 'parser'`, members, { 'node_modules/parser/index.js': source });
  assertEqual(readResult(createTestMailbox('m', { groups: held })), expected);
}
