import { assertEqual, waitUntil } from './support.js';

class Lower {}
class Upper {}
function onMessage(message, { briefcase }) {
  briefcase.className = briefcase.limit.constructor.name;
}

for (const [className, members] of Object.entries({
  Upper: {
    createBriefcase: () => [new Lower(), new Upper()],
    migrateBriefcase() {
      throw new Error('failure');
    },
  },
  Object: { createBriefcase: () => new Lower() },
})) {
  const mailbox = `skipped/${className}`;
  createMailbox(mailbox, { groups: defineGroup('g', { createBriefcase: () => ({ limit: new Upper() }), onMessage }) });
  waitUntilHandled(mailbox);
  try {
    replaceGroup(mailbox, defineGroup('g', { ...members, onMessage }));
  } catch (error) {
    assertEqual(error.code, 'GROUP_SUSPENDED');
  }
  waitUntil(() => describeMailbox(mailbox).groups[0].error);
  resumeGroup(mailbox, 'g', { skip: true });
  sendMessage(mailbox, 0);
  waitUntilHandled(mailbox, { onSuspended: 'report' });
  assertEqual(getBriefcase(mailbox, 'g').className, className);
}
