import { assertMatches, findProjectError } from './support.js';

const files = {
  'node_modules/parser/index.js': `class Parser { pattern = /a/; }
    const parser = new Parser();
    export const createFiltered = (text) => ({ _parser: Object.assign(parser, { _filter: new RegExp(text) }) });`,
  'main.js': `import { createFiltered } from 'parser';
    export default defineGroup('g', { createBriefcase: () => ({ held: createFiltered('b') }), onMessage(_, { briefcase: b }) { b.result = b.held._parser._filter?.source; } });`,
};
assertMatches(await findProjectError(files), /"result":"b"|cannot encode/);
