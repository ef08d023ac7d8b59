// Like zod 4, the package resets `lastIndex` of each pattern, also of one without the flag g.
import { assertEqual, formatScript, runProject } from './support.js';

const files = {
  'node_modules/formats/index.js': `export const EMAIL = /@/;
    export function matches(pattern, text) { pattern.lastIndex = 0; return pattern.test(text); }`,
  'main.js': formatScript(`import { EMAIL, matches } from 'formats'; const SERIAL = /^SN/`, `matches(EMAIL, 'a@b'), matches(SERIAL, 'a'), EMAIL.lastIndex++, SERIAL.lastIndex++`),
};
assertEqual(await runProject(files), [true, false, 0, 0, true, false, 0, 0]);
files['main.js'] = formatScript(`import { EMAIL, matches } from 'formats'; const SERIAL = /^SN/`, `EMAIL.lastIndex++, SERIAL.lastIndex++, matches(/a/, 'a')`);
assertEqual(await runProject(files), [0, 0, true, 0, 0, true]);
