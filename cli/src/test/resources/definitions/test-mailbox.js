import { assertEqual, assertThrows, recorder } from './support.js';

const tracer = {
  createBriefcase: (params) => [params.first],
  onAttach: (ctx) => ctx.setTimer('tick', 40, { repeat: true }),
  onMessage({ body, sender, sequence }, ctx) {
    ctx.briefcase.push(`${sender}:${sequence}`);
    ctx.setTimer('silence', 50);
    ctx.send('next', body);
    if (body === 'invalid') throw new Error('refused');
  },
  onTimer: (name, ctx) => ctx.briefcase.push(`${name}@${ctx.nowMs}`),
  onArrival: (ctx) => ctx.log('at', ctx.location.site),
  onFailover(ctx) {
    ctx.cancelTimer('tick');
    ctx.moveMailbox({ site: 'site-2' });
  },
  onDetach: (ctx) => ctx.briefcase.push('detached'),
};
const mailbox = createTestMailbox('rig/1', { groups: [defineGroup('tracer', tracer), recorder], params: { first: 0 }, nowMs: 1000 });
mailbox.send('a');
mailbox.advanceTime(45);
mailbox.send('b', { sender: 'probe' });
mailbox.advanceTime(10);
assertThrows(() => mailbox.send('invalid'), 'GROUP_SUSPENDED', /Error: refused\n {4}at onMessage \(.*test-mailbox\.js:10\)/);
mailbox.advanceTime(40);
assertEqual(mailbox.getBriefcase('tracer'), [0, 'test:1', 'tick@1040', 'probe:1', 'tick@1080', 'silence@1095']);
assertEqual(mailbox.getBriefcase(recorder), ['a', 'b', 'invalid']);
assertEqual(mailbox.takeEffects(), ['a', 'b'].map((body) => ({ type: 'send', mailbox: 'next', body })));

mailbox.move({ site: 'site-1' });
mailbox.failOver();
mailbox.advanceTime(86_400_000);
assertEqual(mailbox.getNowMs(), 86_401_095);
assertEqual(mailbox.takeEffects(), [{ type: 'log', text: 'at site-1' }, { type: 'moveMailbox', mailbox: 'rig/1', site: 'site-2' }]);

mailbox.replaceGroup(defineGroup('tracer', { ...tracer, migrateBriefcase: (trace) => [trace.length] }), { onError: 'deadLetter' });
mailbox.send('invalid');
assertEqual(mailbox.takeEffects(), [{ type: 'deadLetter', group: 'tracer', error: 'Error: refused' }]);
assertEqual(mailbox.detachGroup('tracer'), [6, 'detached']);
assertThrows(() => mailbox.getBriefcase('tracer'), 'GROUP_NOT_FOUND');
assertThrows(() => mailbox.advanceTime(-1), 'INVALID_ARGUMENT', /durationMs/);

mailbox.attachGroup(defineGroup('loop', { onMessage() { for (;;); } }), { timeoutMs: 100 });
assertThrows(() => mailbox.send('c'), 'GROUP_SUSPENDED', /timeoutMs is 100/);

const source = `public class Constant implements io.postrider.protocol.handler.HandlerGroup<Long> {
  public Long createBriefcase(Object params) { return 7L; } }`;
assertEqual(createTestMailbox('java', { groups: { name: 'java', className: 'Constant', source } }).getBriefcase('java'), 7);
