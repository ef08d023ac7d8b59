import { assertEqual, compileGroup } from './support.js';

// The groups share their code, and each keeps an instance of its class while another's run makes the worker load it again.
for (const [index, [change, observation]] of [
  ['Object.freeze(state)', 'Object.isFrozen(state)'],
  ['Reflect.preventExtensions(state)', '!Object.isExtensible(state)'],
  [`Object.defineProperty(state, 'id', { value: 1 })`, `'id' in state`],
  ['Object.defineProperties(state, { size: { enumerable: false } })', 'Object.keys(state).length === 0'],
  ['WeakMap.prototype.set.call(cache, state, 1)', 'cache.has(state)'],
].entries()) {
  const source = `const state = { size: 1 }, cache = new WeakMap();
    export function changeState(isChanged) { const hasChange = ${observation}; if (isChanged) ${change}; return hasChange; }`;
  const group = await compileGroup(
    `import { changeState } from 'stateful'; class Log { values = []; }`,
    `createBriefcase: () => new Log(),
    onMessage({ body }, { briefcase }) {
      briefcase.values.push(!changeState(body > 0) && briefcase instanceof Log);
      if (body === 2) throw new Error('rollback');
    }`,
    { 'node_modules/stateful/index.js': source },
  );
  const mailboxes = ['a', 'b', 'c'].map((name) => `lasting/${index}/${name}`);
  createMailboxes(mailboxes, { site: 'site-0', groups: { group, onError: 'deadLetter' } });
  const sender = openSender();
  for (const body of [0, 1, 1, 0, 2, 0]) for (const mailbox of mailboxes) sender.send(mailbox, body);
  sender.close();
  waitUntilHandled(mailboxes, { onSuspended: 'report' });
  for (const mailbox of mailboxes) assertEqual([change, getBriefcase(mailbox, group).values], [change, new Array(5).fill(true)]);
}
