import { assertEqual, assertThrows, importProject } from './support.js';

const { oven, controller } = await importProject({
  'node_modules/ids/index.js': 'let lastId = 0; exports.takeId = () => ++lastId;',
  'phases.js': `const HEATING = { maxCelsius: 250 };
    export const isAllowed = (site) => site !== 'site-2';
    export class Oven { phase = HEATING; ids = []; runs = [this.ids]; isTooHot(celsius) { return this.phase === HEATING && celsius > 250; } }`,
  'main.js': `import { takeId } from 'ids'; import { isAllowed, Oven } from './phases.js';
    export const controller = { allowArrival: ({ to }) => isAllowed(to.site) || 'no oven' };
    export const oven = defineGroup('oven', {
      createBriefcase: () => new Oven(),
      onMessage({ body }, { briefcase }) { if (briefcase.isTooHot(body)) briefcase.ids.push(takeId() + takeId()); },
    });`,
});

for (const [name, disturb] of Object.entries({
  undisturbed: () => {},
  read: () => getBriefcase('read', oven),
  moved: (/** @type {number} */ celsius) => moveMailbox('moved', { site: `site-${celsius % 2}` }),
})) {
  createMailbox(name, { site: 'site-0', groups: oven, controller });
  for (const celsius of [251, 250, 253, 254]) {
    sendMessage(name, celsius);
    disturb(celsius);
  }
  waitUntilHandled(name);
  assertEqual(getBriefcase(name, oven), { phase: { maxCelsius: 250 }, ids: [3, 3, 3], runs: [[3, 3, 3]] });
}
assertThrows(() => moveMailbox('moved', { site: 'site-2' }), 'VETOED', /no oven/);
