import { assertEqual, assertThrows, compileGroup, formatHandler, readResult } from './support.js';

const group = await compileGroup(`import { parser } from 'parser'`, `createBriefcase: () => ({ parser: parser.setName('oven') }), ${formatHandler('b.parser._name')}`, {
  'node_modules/parser/index.js': `class Parser { pattern = /a/; setName(name) { this._name = name; return this; } }
    export const parser = new Parser();`,
});
assertEqual(readResult(createTestMailbox('m', { groups: group })), 'oven');

// Only an object that a package keeps in a `_` property may drop additions as its cache.
const files = {
  'node_modules/parser/index.js': `class Parser { pattern = /a/; _units = {};
      addTag(tag) { (this._tags ??= []).push(tag); this._units[tag] = 'V'; return this; }
      setPattern(text) { this._pattern = new RegExp(text); return this; } }
    export const parser = new Parser();
    export const registry = { get size() { return 0; }, add(item) { (this.items ??= []).push(item); return this; } };`,
};
const compileBriefcase = (/** @type {string} */ expression, result = '0') =>
  compileGroup(`import { parser, registry } from 'parser'`, `createBriefcase: () => ({ held: ${expression} }), ${formatHandler(result)}`, files);
const tagged = await compileBriefcase(`parser.addTag('oven')`, '[b.held._tags, b.held._units]');
assertEqual(readResult(createTestMailbox('m', { groups: tagged })), [['oven'], { oven: 'V' }]);
for (const [expression, error] of [
  [`parser.setPattern('b')`, /cannot encode briefcase.held._pattern/],
  ['registry.add(1)', /cannot encode briefcase.held: its property 'size'/],
]) {
  const refused = await compileBriefcase(expression);
  assertThrows(() => createTestMailbox('m', { groups: refused }), 'GROUP_SUSPENDED', error);
}
