import { assertEqual, compileGroup, formatHandler, readResult, runTwice } from './support.js';

const phases = { heating: {}, check: () => true };
const definition = {
  phases,
  limits: new Map([[phases.heating, 250]]),
  order: [phases.heating, phases.check],
  createBriefcase() {
    return [this.limits.get(this.phases.heating), this.order.indexOf(this.phases.heating), this.order.indexOf(this.phases.check)];
  },
};
assertEqual(runTwice(defineGroup('check', definition)), [250, 0, 1]);

// Each step has two referrers, so there are over 10^8 paths to the last one.
const compilePlan = (/** @type {number} */ version) =>
  compileGroup(`import { FIRST } from './plan.js'`, `createBriefcase: () => ({ step: FIRST }), ${formatHandler('b.step.next.next === b.step.onSkip')}`, {
    'plan.js': `const steps = [];
      for (let index = 0; index < 40; index++) steps.unshift({ next: steps[0], onSkip: steps[1], version: ${version} });
      export const FIRST = steps[0];`,
  });
const planMailbox = createTestMailbox('plan', { groups: await compilePlan(1), timeoutMs: 60_000 });
planMailbox.replaceGroup(await compilePlan(2));
assertEqual(readResult(planMailbox), true);
