// A bundle inserts text before expressions and statements, which may start with a backtick.
import { assertEqual, formatScript, runProject } from './support.js';

const files = {
  'labels.js': `export const names = [];
    \`a,b\`.split(',').forEach((name) => names.push(name));
    export const formatRow = (unit) => \`[\${names.map((name) => name + unit)}]\`;
    export default \`row\`;`,
  'main.js': formatScript(`import title, { formatRow } from './labels.js'`, 'title + formatRow(message.body)'),
};
assertEqual(await runProject(files), ['row[a1,b1]', 'row[a2,b2]']);
