import { assertEqual, readRecorded, recorder } from './support/assertions.js';

const definition = {
  createBriefcase: (params) => [`create ${params.label}`],
  onAttach: (ctx) => void ctx.briefcase.push(`attach ${ctx.mailbox} ${ctx.location.site}`),
  onMessage: (message, ctx) => void ctx.briefcase.push(`message ${message.sender} ${message.sequence} ${ctx.params.label}`),
  onArrival: (ctx) => void ctx.briefcase.push(`arrival ${ctx.location.machine}`),
  onDetach(ctx) {
    ctx.briefcase.push('detach');
    ctx.send('lifecycle/output', ctx.briefcase.length);
  },
};
const group = defineGroup('lifecycle', definition);

createMailbox('lifecycle/output', { groups: recorder });
createMailbox('lifecycle/input', { site: 'site-0', groups: [group], params: { label: 'a' } });
const sender = openSender('lifecycle-device');
sender.send('lifecycle/input', null);
sender.flush();
waitUntilHandled('lifecycle/input');
moveMailbox('lifecycle/input', { site: 'site-1' });
replaceGroup('lifecycle/input', defineGroup('lifecycle', { ...definition, migrateBriefcase: (events) => [...events, 'migrate'] }));
sender.send('lifecycle/input', null);
sender.close();

assertEqual(detachGroup('lifecycle/input', group)['lifecycle/input'], [
  'create a',
  'attach lifecycle/input site-0',
  'message lifecycle-device 1 a',
  'arrival machine-1',
  'migrate',
  'message lifecycle-device 2 a',
  'detach',
]);

// A delete also runs onDetach, and waits for its sends.
attachGroup('lifecycle/input', group);
deleteMailbox('lifecycle/input');
assertEqual(readRecorded('lifecycle/output'), [7, 3]);
