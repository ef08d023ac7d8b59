import { assertEqual, assertMatches, assertThrows, readRecorded, recorder, waitUntil } from './support/assertions.js';

const fragile = defineGroup('check', {
  createBriefcase: () => [],
  onMessage({ body }, ctx) {
    ctx.briefcase.push(body);
    if (ctx.params.output) ctx.send(ctx.params.output, body);
    if (body === 'bad') throw new RangeError('bad reading');
  },
});

function createFailingMailbox(name, options) {
  createMailbox(name, { site: 'site-0', groups: [recorder, { group: fragile, ...options }] });
  for (const body of ['before', 'bad', 'after']) sendMessage(name, body);
  return waitUntilHandled(name, { onSuspended: 'report' });
}

// The failed run is rolled back, while other groups, reads and moves continue.
createMailbox('suspension/output', { groups: [recorder] });
const [suspended] = createFailingMailbox('suspension/replace', { params: { output: 'suspension/output' } });
assertEqual([suspended.mailbox, suspended.group], ['suspension/replace', 'check']);
assertMatches(suspended.error.message, /bad reading/);
assertMatches(suspended.error.stack, /suspension\.js:8\b/);
assertThrows(() => waitUntilHandled('suspension/*'), 'GROUP_SUSPENDED', /bad reading/);
moveMailbox('suspension/replace', { site: 'site-1' });
assertEqual(describeMailbox('suspension/replace').groups.map((group) => group.state), ['active', 'suspended']);
assertEqual(getBriefcase('suspension/replace', fragile), ['before']);
assertEqual(readRecorded('suspension/output'), ['before']);
assertEqual(readRecorded('suspension/replace'), ['before', 'bad', 'after']);

replaceGroup('suspension/replace', { ...recorder, name: 'check' });
waitUntilHandled('suspension/replace');
assertEqual(getBriefcase('suspension/replace', 'check'), ['before', 'bad', 'after']);

createFailingMailbox('suspension/skip');
resumeGroup('suspension/skip', 'check');
assertThrows(() => waitUntilHandled('suspension/skip'), 'GROUP_SUSPENDED');
resumeGroup('suspension/skip', 'check', { skip: true });
assertEqual(createFailingMailbox('suspension/dead-letter', { onError: 'deadLetter' }).map((group) => group.deadLetterCount), [1]);
for (const name of ['suspension/skip', 'suspension/dead-letter']) {
  waitUntilHandled(name);
  assertEqual(getBriefcase(name, 'check'), ['before', 'after']);
  assertEqual(listDeadLetters(name).map(({ mailbox, group, message }) => [mailbox, group, message.body]), [[name, 'check', 'bad']]);
  assertMatches(listDeadLetters(name)[0].error.message, /bad reading/);
}

createFailingMailbox('suspension/detach');
assertThrows(() => detachGroup('suspension/detach', 'check'), 'GROUP_SUSPENDED');
const briefcases = detachGroup('suspension/detach', 'check', { force: true });
assertEqual([briefcases, briefcases.unhandledCount], [{ 'suspension/detach': ['before'] }, 2]);

// A delete that finds a suspended group changes nothing. One that meets a suspension later stays pending.
createFailingMailbox('suspension/refused');
assertEqual(assertThrows(() => deleteMailbox('suspension/refused'), 'GROUP_SUSPENDED').outcome, 'notApplied');
createMailbox('suspension/pending', { groups: [defineGroup('check', { onDetach: () => null.member })] });
assertEqual(assertThrows(() => deleteMailbox('suspension/pending'), 'GROUP_SUSPENDED', /has begun/).outcome, 'unknown');
resumeGroup('suspension/pending', 'check', { skip: true });
assertEqual(deleteDeadLetters(listDeadLetters('suspension/pending')), 1);
waitUntil(() => describeMailbox('suspension/pending') === null);
deleteMailbox('suspension/*', { force: true });
