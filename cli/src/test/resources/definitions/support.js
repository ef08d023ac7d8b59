import { assertEqual, assertMatches } from '../scenarios/support/assertions.js';

export * from '../scenarios/support/assertions.js';

let projectCount = 0;

/** Writes files to a new directory and imports its `main.js`. @param {Record<string, string>} files */
export function importProject(files) {
  const directory = `${args[0]}/${projectCount++}`;
  for (const [path, text] of Object.entries(files)) writeTextFile(`${directory}/${path}`, text);
  return import(`${directory}/main.js`);
}

/** Returns a script whose group records `expression` for each message. @param {string} statements @param {string} expression */
export const formatScript = (statements, expression) => `${statements};
  export default defineGroup('g', { createBriefcase: () => [], onMessage(message, ctx) { ctx.briefcase.push(${expression}); } });`;

/** @type {(statements: string, members: string, files?: Record<string, string>) => Promise<Group>} */
export const compileGroup = async (statements, members, files = {}) =>
  (await importProject({ ...files, 'main.js': `${statements}; export default defineGroup('g', { ${members} });` })).default;

/** Returns a handler that stores `expression` as `briefcase.result`. @param {string} expression */
export const formatHandler = (expression) => `onMessage(message, { briefcase: b, params }) { b.result = ${expression}; }`;

/** Returns `briefcase.result` after one message. @param {TestMailbox} mailbox */
export function readResult(mailbox) {
  mailbox.send(0);
  return mailbox.getBriefcase('g').result;
}

/** Returns the briefcase after two messages. @param {Group} group */
export function runTwice(group) {
  const mailbox = createTestMailbox('m', { groups: group, timeoutMs: 60_000 });
  mailbox.send(1);
  mailbox.send(2);
  return mailbox.getBriefcase(group);
}

/** @param {Record<string, string>} files */
export const runProject = async (files) => runTwice((await importProject(files)).default);

/** @param {Record<string, string>} files @returns {Promise<string>} */
export const findProjectError = (files) => runProject(files).then(JSON.stringify, (error) => error.message);

/**
 * Nothing tells a package's cache from a setting, so `usage` must be refused before the definition, and harmless after it.
 * @param {Record<string, string>} files @param {string} usage @param {unknown} expected
 */
export async function assertUsableOnlyAfterDefinition(files, usage, expected) {
  const before = await findProjectError({ ...files, 'main.js': `${usage}; ${files['main.js']}` });
  assertMatches(`${usage}: ${before}`, /would have another value in handlers.*call defineGroup before/);
  assertEqual(await runProject({ ...files, 'main.js': `${files['main.js']}; ${usage}` }), [expected, expected]);
}

/** @param {string} expression @param {string} previousItems @param {string} items */
export async function replaceItems(expression, previousItems, items) {
  const compileItems = (/** @type {string} */ text) =>
    compileGroup(`import { ITEMS } from './items.js'`, formatHandler(expression), {
      'items.js': `const createRule = (max) => (value) => value > max; export const ITEMS = ${text};`,
    });
  const mailbox = createTestMailbox('m', { groups: await compileItems(previousItems), timeoutMs: 60_000 });
  readResult(mailbox);
  mailbox.replaceGroup(await compileItems(items));
  return readResult(mailbox);
}
