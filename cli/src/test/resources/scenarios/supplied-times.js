import { assertEqual, assertThrows } from './support/assertions.js';

const watchdog = defineGroup('watchdog', {
  createBriefcase: () => ({ lastSentAtMs: 0, alarms: [] }),
  onMessage({ sentAtMs }, ctx) {
    ctx.briefcase.lastSentAtMs = sentAtMs;
    ctx.setTimer('silence', 8000);
  },
  onTimer(_name, { briefcase, uncertainty }) {
    briefcase.alarms.push([briefcase.lastSentAtMs, uncertainty]);
  },
});
createMailbox('supplied/rig');
attachGroup('supplied/rig', watchdog, { maxLagMs: 15 * 60_000 });

// Ten minutes of readings, one a second, with gaps of 7 s and 9 s. The mailbox moves in between.
const startMs = Date.now() - 600_000;
const sender = openSender('supplied-device');
for (let second = 0; second <= 500; second += second === 100 ? 7 : second === 300 ? 9 : 1) {
  sender.send('supplied/rig', second, { sentAtMs: startMs + 1000 * second });
  if (second === 300) moveMailbox('supplied/rig', { site: 'site-1' });
}
sender.flush();
waitUntilHandled('supplied/rig');
const readAlarms = () => getBriefcase('supplied/rig', watchdog).alarms;
assertEqual(readAlarms(), [[startMs + 300_000, null]]);

// A bad time is refused, and affects no other message.
assertThrows(() => sender.send('supplied/rig', 0, { sentAtMs: startMs }), 'INVALID_ARGUMENT', /before the time/);
assertThrows(() => sender.send('supplied/rig', 0, { sentAtMs: Date.now() + 3_600_000 }), 'INVALID_ARGUMENT', /future/);
assertThrows(() => sender.send('supplied/rig', 0, { sentAtMs: Date.now() / 1000 }), 'INVALID_ARGUMENT', /Unix epoch/);
sender.promiseTime('supplied/rig', startMs + 507_000);
assertThrows(() => sender.send('supplied/rig', 0, { sentAtMs: startMs + 506_000 }), 'INVALID_ARGUMENT', /promise/);
waitUntilHandled('supplied/rig');
assertEqual(readAlarms().length, 1);

// Only a promise shows the last silence.
sender.promiseTime('supplied/rig', startMs + 509_000);
waitUntilHandled('supplied/rig');
assertEqual(readAlarms()[1], [startMs + 500_000, null]);

// A first upload counts after another sender's message and through a relay, and a close between uploads is no silence.
const perDevice = defineGroup('per-device', {
  createBriefcase: () => [],
  onMessage({ body }, ctx) {
    if (body !== 'start') ctx.setTimer(body, 1000);
  },
  onTimer(name, ctx) {
    ctx.briefcase.push([name, ctx.uncertainty]);
  },
});
const relay = defineGroup('relay', {
  onMessage({ body }, ctx) {
    ctx.send('supplied/behind-relay', body);
  },
});
createMailboxes(['supplied/shared', 'supplied/behind-relay'], { groups: perDevice });
createMailbox('supplied/relay', { groups: relay });
sendMessage('supplied/shared', 'start');
for (const offsetsMs of [[0, 900, 2000], [2900]]) {
  for (const [name, mailbox] of [
    ['a', 'supplied/shared'],
    ['b', 'supplied/shared'],
    ['c', 'supplied/relay'],
  ]) {
    const device = openSender(`supplied-${name}`);
    for (const offsetMs of offsetsMs) device.send(mailbox, name, { sentAtMs: startMs + offsetMs });
    device.close();
  }
  sleep(500);
}
waitUntilHandled(['supplied/shared', 'supplied/relay'], { transitive: true });
assertEqual(getBriefcase('supplied/shared', perDevice), [
  ['a', null],
  ['b', null],
]);
assertEqual(getBriefcase('supplied/behind-relay', perDevice), [['c', null]]);

// A mailbox without timers gets the time too, and an ordinary message has none.
const times = defineGroup('times', {
  createBriefcase: () => [],
  onMessage(message, ctx) {
    ctx.briefcase.push(message.sentAtMs ?? null);
  },
});
createMailbox('supplied/log', { groups: times });
sender.send('supplied/log', 0, { sentAtMs: startMs });
sender.close();
const plain = openSender();
plain.send('supplied/log', 0);
assertThrows(() => plain.send('supplied/log', 0, { sentAtMs: Date.now() }), 'INVALID_ARGUMENT', /first message/);
plain.close();
waitUntilHandled('supplied/log');
assertEqual(getBriefcase('supplied/log', times), [startMs, null]);
