import { assertEqual } from './support/assertions.js';

// Waiting for the timeouts of these groups would take far longer than the timeout of a call.
const loopNames = Array.from({ length: 200 }, (_, index) => `looping/${index}`);
createMailboxes(loopNames, { site: 'site-0', groups: defineGroup('check', { onMessage() { for (;;); } }) });
const sender = openSender();
for (const name of loopNames) sender.send(name, 1);
sender.flush();

// Different code hashes reach every lane of long runs.
const analysisNames = Array.from({ length: 6 }, (_, index) => `analysis/${index}`);
for (const name of analysisNames) {
  const source = `{ name: '${name}', onMessage(message, ctx) { for (const endMs = Date.now() + 150; Date.now() < endMs; ); ctx.briefcase = true; } }`;
  createMailbox(name, { site: 'site-0', groups: defineGroup('check', source) });
  sender.send(name, 1);
}
sender.close();
waitUntilHandled(analysisNames);

replaceGroup(loopNames, defineGroup('check', { onMessage(message, ctx) { ctx.briefcase = true; } }), { immediate: true });
const names = [...loopNames, ...analysisNames];
waitUntilHandled(names);
assertEqual(Object.values(getBriefcases(names, 'check')), names.map(() => true));
deleteMailbox(names);
