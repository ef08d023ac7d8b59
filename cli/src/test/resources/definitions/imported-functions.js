// The text that the console and a bundle insert into an imported function must not reach other definitions.
import { assertEqual, compileGroup, importProject } from './support.js';

const text = 'function onMessage({ body }, ctx) { let sum = 0; body.forEach((value) => { sum += value; }); return (ctx.briefcase.sum = sum); }';
const { onMessage } = await importProject({ 'sum.js': `export ${text}`, 'main.js': `export { onMessage } from './sum.js';` });
assertEqual(String(onMessage), text);

const group = await compileGroup(`import { controller } from './policy.js'`, `onMessage(message, ctx) { ctx.createMailbox('imported/child', { controller }); }`, {
  'policy.js': `export const controller = { allowSender({ sender }) {
    const prefixes = ['rig'], startsWith = sender.startsWith.bind(sender);
    return prefixes.some((_, index) => startsWith(prefixes[index])); } };`,
});
createMailbox('imported/parent', { groups: group });
sendMessage('imported/parent', 0);
waitUntilHandled('imported/parent');
const sender = openSender('rig-1');
sender.send('imported/child', 0);
sender.close();
