// Like zod 4, the package adds members to a prototype when it creates the first instance.
import { assertEqual, formatScript, runProject } from './support.js';

const source = `const initialized = new WeakSet();
  class Issue {}
  export function createIssue(text) {
    const isFirst = !initialized.has(Issue.prototype);
    if (isFirst) Object.defineProperty(Issue.prototype, 'label', { configurable: true, get() { return 'issue ' + this.text; } });
    initialized.add(Issue.prototype);
    return Object.assign(new Issue(), { text, isFirst });
  }
  export const hasLabel = () => 'label' in Issue.prototype;
  export function findLabel(text) { try { return createIssue(text).label; } catch (error) { return error.message; } }`;
for (const label of ['createIssue(message.body).label', 'findLabel(message.body)']) {
  const script = formatScript(`import { createIssue, findLabel, hasLabel } from 'issues'`, `hasLabel(), ${label}`);
  assertEqual(await runProject({ 'node_modules/issues/index.js': source, 'main.js': script }), [false, 'issue 1', false, 'issue 2']);
}

// The script's own use of the package has extended the prototype.
const laterScript = formatScript(`import { createIssue, Issue } from 'issues'; const { label } = createIssue(0)`, 'createIssue(message.body) instanceof Issue');
assertEqual(await runProject({ 'node_modules/issues/index.js': `${source} export { Issue };`, 'main.js': laterScript }), [true, true]);
