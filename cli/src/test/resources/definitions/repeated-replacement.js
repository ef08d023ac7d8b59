import { assertEqual } from './support.js';

const mailbox = createTestMailbox('m', { groups: defineGroup('g', { createBriefcase: () => 85 }) });
const scaled = defineGroup('g', { migrateBriefcase: (limit) => limit * 1000 });
mailbox.replaceGroup(scaled);
mailbox.replaceGroup(scaled);
assertEqual(mailbox.getBriefcase('g'), 85_000);
