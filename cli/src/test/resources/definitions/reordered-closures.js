import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const files = {
  'limits.js': 'export const rules = [85, 95].map((max) => () => max);',
  'main.js': formatScript(`import { rules } from './limits.js'; rules.reverse()`, 'rules[0]()'),
};
assertMatches(await findProjectError(files), /\[95,95]|would have another value/);

const limits = `export const createRule = (max) => () => max, checks = new Map([85, 95].map((max) => [max, { rule: createRule(max) }]));
  let current = createRule(1);
  export const setCurrent = (max) => (current = createRule(max)), read = () => current() + checks.get(85).rule();`;
const imports = `import { checks, createRule, read, setCurrent } from './limits.js'`;
for (const statement of ['setCurrent(11)', 'checks.get(85).rule = createRule(95)', 'checks.set(85, { rule: createRule(95) })']) {
  const error = await findProjectError({ 'limits.js': limits, 'main.js': formatScript(`${imports}; ${statement}`, 'read()') });
  assertMatches(`${statement}: ${error}`, /would have another value/);
  // Nodes repeat what a module does.
  const configured = {
    'limits.js': limits,
    'configured.js': `${imports}; ${statement}; export const readConfigured = () => read();`,
    'main.js': formatScript(`import { readConfigured } from './configured.js'`, 'readConfigured()'),
  };
  assertEqual(await runProject(configured), [96, 96]);
}
