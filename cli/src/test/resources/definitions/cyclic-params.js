import { assertEqual } from './support.js';

const shared = { limit: 85 };
const idle = { name: 'idle', shared };
idle.next = { name: 'heating', next: idle };
const groups = [idle, idle.next].map((state) => ({
  group: defineGroup(state.name, {
    createBriefcase: ({ state, shared }) => [state.next.name, state.next.next === state, shared.limit],
    onMessage: ({ body }, ctx) => ctx.createMailbox('child', { groups: body }),
  }),
  params: { state, shared },
}));
const mailbox = createTestMailbox('m', { groups });
assertEqual(mailbox.getBriefcase('idle'), ['heating', true, 85]);
assertEqual(mailbox.getBriefcase('heating'), ['idle', true, 85]);
mailbox.send(groups);
assertEqual(mailbox.takeEffects().length, 2);
