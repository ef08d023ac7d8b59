import { assertEqual, assertThrows } from './support/assertions.js';

const watchdog = defineGroup('watchdog', {
  createBriefcase: () => [],
  onMessage({ body }, ctx) {
    ctx.briefcase.push(body);
    if (body === 'first') ctx.setTimer('silence', 2000);
  },
  onTimer(name, ctx) {
    ctx.briefcase.push([name, ctx.uncertainty]);
  },
});
createMailbox('hand-over/rig');
attachGroup('hand-over/rig', watchdog);

const sender = openSender();
sender.send('hand-over/rig', 'first');
sender.handOver('hand-over/rig', 'hand-over-successor');
assertThrows(() => sender.handOver('hand-over/rig', ''), 'INVALID_ARGUMENT', /successor/);
assertThrows(() => sender.handOver('hand-over/absent', 'next'), 'MAILBOX_NOT_FOUND', /absent/);
sender.close();

// The successor might be sending behind a partition.
sleep(3000);
assertEqual(getBriefcase('hand-over/rig', watchdog), ['first']);

const successor = openSender('hand-over-successor');
successor.send('hand-over/rig', 'second');
successor.flush();
waitUntilHandled('hand-over/rig');
assertEqual(getBriefcase('hand-over/rig', watchdog), ['first', ['silence', null], 'second']);
