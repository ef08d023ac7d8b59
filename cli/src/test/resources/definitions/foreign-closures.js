// A module creates closures with the factory of another module or of a package.
import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const factory = `export function createChecker(max) {
    const options = { offset: 0 };
    return { setMax: (value) => (max = value), configure: (values) => Object.assign(options, values), read: () => max + options.offset };
  }`;
for (const [path, specifier] of [
  ['factory.js', './factory.js'],
  ['node_modules/checkers/index.js', 'checkers'],
]) {
  const createFiles = (/** @type {string} */ statement) => ({
    [path]: factory,
    'low.js': `import { createChecker } from '${specifier}'; export const low = createChecker(1); low.setMax(5);`,
    'high.js': `import { createChecker } from '${specifier}'; export const high = createChecker(100);`,
    'main.js': formatScript(
      `import { low } from './low.js'; import { high } from './high.js'; import { createChecker } from '${specifier}'; ${statement}`,
      'high.read() + low.read()',
    ),
  });
  assertEqual(await runProject(createFiles('const result = createChecker(7).setMax(8)')), [105, 105]);
  for (const statement of ['high.setMax(50)', 'const options = low.configure({ offset: 1 })']) {
    assertMatches(`${path} ${statement}: ${await findProjectError(createFiles(statement))}`, /would have another value/);
  }
}
