import { assertEqual, importProject } from './support.js';

// The first constant that the worker decodes has a part that an earlier run changed before it threw.
const { default: group } = await importProject({
  'node_modules/units/index.js': `const marker = {};
    export const reloadCode = () => Object.freeze(marker);
    export const volt = Object.freeze({ usage: { count: 0 } });`,
  'main.js': `import { reloadCode, volt } from 'units';
    export default defineGroup('g', {
      createBriefcase: (params) => (params.storesUnit ? { unit: volt } : {}),
      onMessage({ body }, { briefcase }) {
        if (body === 'reload') reloadCode();
        else if (body === 'read') briefcase.isVolt = briefcase.unit === volt;
        else throw new Error(String(++volt.usage.count));
      },
    });`,
});
const healthy = createTestMailbox('healthy', { groups: group, params: { storesUnit: true }, timeoutMs: 60_000 });
const faulty = createTestMailbox('faulty', { groups: group, onError: 'deadLetter', timeoutMs: 60_000 });
faulty.send('reload');
faulty.send('throw');
healthy.send('read');
assertEqual(healthy.getBriefcase('g').isVolt, true);
