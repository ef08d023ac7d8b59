import { assertEqual, compileGroup, formatHandler, readResult } from './support.js';

const group = await compileGroup(`import { parser } from 'parser'`, `createBriefcase: () => ({ parser: parser.setName('oven') }), ${formatHandler('b.parser._name')}`, {
  'node_modules/parser/index.js': `class Parser { pattern = /a/; setName(name) { this._name = name; return this; } }
    export const parser = new Parser();`,
});
assertEqual(readResult(createTestMailbox('m', { groups: group })), 'oven');
