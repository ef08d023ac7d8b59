import { assertEqual, assertMatches, assertThrows, readRecorded, recorder, waitUntil } from './support/assertions.js';

const interpreter = defineGroup('interpreter', {
  onMessage({ body: effects }, ctx) {
    for (const [name, ...values] of effects) ctx[name](...values);
  },
});
createMailbox('effects/parent', { site: 'site-0', groups: [interpreter] });

function runEffects(...effects) {
  sendMessage('effects/parent', effects);
  waitUntilHandled('effects/parent');
}
const listGroupNames = () => describeMailbox('effects/child').groups.map((group) => group.name);

// The effects of one run apply in order.
runEffects(['createMailbox', 'effects/child', { site: 'site-1', groups: [recorder] }], ['send', 'effects/child', 'first']);
assertEqual(describeMailbox('effects/child').site, 'site-1');
assertEqual(readRecorded('effects/child'), ['first']);

runEffects(['attachGroup', 'effects/child', { ...recorder, name: 'second' }], ['send', 'effects/child', 'second']);
waitUntilHandled('effects/child');
assertEqual(getBriefcase('effects/child', 'second'), ['second']);

runEffects(['detachGroup', 'effects/child', 'recorder']);
waitUntil(() => listGroupNames().length === 1);
assertEqual(listGroupNames(), ['second']);

runEffects(['moveMailbox', 'effects/child', { site: 'site-2' }], ['moveMailbox', { site: 'site-1' }]);
waitUntil(() => describeMailbox('effects/child').site === 'site-2' && describeMailbox('effects/parent').site === 'site-1');

runEffects(['deleteMailbox', 'effects/child']);
waitUntil(() => describeMailbox('effects/child') === null);
assertEqual(listDeadLetters('effects/parent'), []);

assertThrows(() => runEffects(['send', 'effects/unknown', { celsius: 91 }]), 'DEAD_LETTERS', /send effects\/unknown/);
const [deadLetter] = listDeadLetters('effects/*');
assertEqual([deadLetter.mailbox, deadLetter.group, deadLetter.message.body], ['effects/parent', 'interpreter', { celsius: 91 }]);
assertMatches(deadLetter.error.message, /effects\/unknown/);
assertEqual(deleteDeadLetters('effects/*'), 1);

sendMessage('effects/parent', [['deleteMailbox']]);
waitUntil(() => describeMailbox('effects/parent') === null);
