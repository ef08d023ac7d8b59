import { assertEqual, importProject } from './support.js';

// Freezing a package's object makes the worker evaluate the code again, as another node would.
const RELOAD = 'const marker = {}; export const reloadCode = () => Object.freeze(marker);';

/** Returns the results of `expression` before and after the code is reloaded. @param {string} source @param {string} members @param {string} expression */
async function runAcrossReload(source, members, expression) {
  const project = await importProject({
    'node_modules/tools/index.js': source + RELOAD,
    'main.js': `import { tool, reloadCode } from 'tools';
      class Above {}
      class Below {}
      export default defineGroup('g', { ${members}
        createBriefcase: () => ({ results: [] }),
        onMessage({ body }, { briefcase: b }) { if (body === 'reload') reloadCode(); else b.results.push(${expression}); },
      });`,
  });
  const mailbox = createTestMailbox('m', { groups: project.default, timeoutMs: 60_000 });
  for (const body of ['run', 'reload', 'run']) mailbox.send(body);
  return mailbox.getBriefcase('g').results;
}

for (const count of [1, 2, 3, 4]) {
  const keys = JSON.stringify(['a', 'b', 'c', 'd'].slice(0, count));
  const source = `export const tool = { reset() { for (const key of ${keys}) this[key] = []; } }; tool.reset();`;
  const expression = '(this.tool.reset(), (b.rule ??= body ? new Above() : new Below()).constructor.name)';
  assertEqual(await runAcrossReload(source, 'tool,', expression), ['Above', 'Above']);
}

const interning = `const units = new Map(); class Unit { name = 'V'; }
  export const tool = (key) => units.get(key) ?? units.set(key, Object.freeze(new Unit())).get(key);`;
const description = `[(b.unit ??= tool('V')).constructor.name, Object.isFrozen(b.unit)].join()`;
assertEqual(await runAcrossReload(interning, '', description), ['Unit,true', 'Unit,true']);
