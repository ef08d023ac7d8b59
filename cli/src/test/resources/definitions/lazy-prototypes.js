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

// Like a schema of zod, a stored constant has a hidden property, and gains members when it is first used.
const schemaFiles = {
  'node_modules/schemas/index.js': `class Schema {
      constructor(max) {
        Object.defineProperty(this, '_internals', { value: { max } });
        this.options = { get shape() { return Object.defineProperty(this, 'shape', { value: {} }).shape; } };
      }
      get check() {
        const value = (number) => this.options.shape && number <= this._internals.max;
        return Object.defineProperty(this, 'check', { value, configurable: true, enumerable: true }).check;
      }
    }
    export const LIMIT = new Schema(1);`,
  'main.js': `import { LIMIT } from 'schemas';
    export default defineGroup('g', { onMessage({ body }, { briefcase: b }) { (b.results ??= []).push((b.schema ??= LIMIT).check(body), b.schema === LIMIT); } });`,
};
assertEqual((await runProject(schemaFiles)).results, [true, true, false, true]);
