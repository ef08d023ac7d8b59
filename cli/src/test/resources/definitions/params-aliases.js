import { assertEqual, compileGroup, formatHandler, readResult } from './support.js';

const group = await compileGroup(
  '',
  `createBriefcase: ({ steps, length }) => ({
    steps, step: steps[0], last: steps[1], counts: new Map([...Array.from({ length }, (_, index) => [index, 0]), [steps[0], 3]]),
  }),
  ${formatHandler('[b.counts.get(b.step), b.steps[0] === b.step, b.step.max, b.steps[1] === b.last, b.last === params.steps[1]]')}`,
);
for (const length of [0, 5000]) {
  const mailbox = createTestMailbox('m', { groups: group, params: { length, steps: [{ max: 85 }, {}] }, timeoutMs: 60_000 });
  mailbox.replaceGroup(group, { params: { steps: [{ max: 90 }, {}] } });
  assertEqual(readResult(mailbox), [3, true, 85, true, true]);
}
