// Runs in a time zone other than UTC.
import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const createFiles = (/** @type {string} */ deadline) => ({
  'deadline.js': `const DEADLINE = ${deadline}; export const getDeadlineMs = () => +DEADLINE;`,
  'main.js': formatScript(`import { getDeadlineMs } from './deadline.js'`, 'getDeadlineMs()'),
});
for (const deadline of [`Date.parse('2027-01-09T08:00:00')`, 'new Date(2027, 0, 9, 8)']) {
  assertMatches(await findProjectError(createFiles(deadline)), /DEADLINE in deadline\.js would have another value.*UTC/);
}
assertEqual(await runProject(createFiles(`new Date('1970-01-01T01:00:01+01:00')`)), [1000, 1000]);
