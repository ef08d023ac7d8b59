import { assertEqual, runTwice } from './support.js';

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
