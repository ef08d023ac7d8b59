import { assertEqual, readResult } from './support.js';

const group = defineGroup('g', {
  createBriefcase: ({ error }) => ({ error }),
  onMessage(message, { briefcase, params }) {
    briefcase.result = [briefcase.error.message, briefcase.error === params.error];
  },
});
const mailbox = createTestMailbox('m', { groups: group, params: { error: new RangeError('first') } });
assertEqual(readResult(mailbox), ['first', true]);
assertEqual(mailbox.getBriefcase('g').error.message, 'first');
mailbox.replaceGroup(group, { params: { error: new RangeError('second') } });
assertEqual(readResult(mailbox), ['first', false]);
