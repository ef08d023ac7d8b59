import { assertEqual, compileGroup, formatHandler, readResult } from './support.js';

const group = await compileGroup(`import { createTagged } from 'parser'`, `createBriefcase: () => createTagged('oven'), ${formatHandler('b._parser._tags ?? []')}`, {
  'node_modules/parser/index.js': `class Parser { pattern = /a/; }
    const parser = new Parser();
    export const createTagged = (tag) => ({ _parser: Object.assign(parser, { _tags: [tag] }) });`,
});
assertEqual(readResult(createTestMailbox('m', { groups: group })), ['oven']);
