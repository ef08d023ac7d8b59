import { assertEqual } from './support/assertions.js';

const watchdog = defineGroup('watchdog', { onMessage: (message, ctx) => ctx.setTimer('silence', 3_600_000), onTimer() {} });
const spectrum = defineGroup('spectrum', {
  onMessage() {
    for (const endMs = Date.now() + 100; Date.now() < endMs; );
  },
});
createMailbox('rig', { site: 'site-0', groups: [{ group: watchdog, params: { maxCelsius: 85 } }, spectrum] });
assertEqual(describeMailbox('rig').lastMessageAtMs, null);

const startMs = Date.now();
const probe = openSender('probe', { site: 'site-2' });
for (let index = 0; index < 3; index++) probe.send('rig', index);
probe.close();
const unnamedSender = openSender();
unnamedSender.send('rig', 0);
unnamedSender.close();
waitUntilHandled('rig');

const { groups, senders, traffic, lastMessageAtMs, oldestUnhandledAgeMs } = describeMailbox('rig');
assertEqual([lastMessageAtMs >= startMs, lastMessageAtMs <= Date.now(), oldestUnhandledAgeMs], [true, true, 0]);
assertEqual(senders[0], { name: 'probe', site: 'site-2', lastSequence: 3, recentMessageCount: 3, idleMinutes: 0 });
assertEqual(traffic, [{ site: '', messageCount: 1 }, { site: 'site-2', messageCount: 3 }]);
assertEqual(groups.map((group) => [group.params, group.timerCount]), [[{ maxCelsius: 85 }, 1], [null, 0]]);
assertEqual(groups[0].timers.map((timer) => [timer.name, Math.round(timer.dueInMs / 600_000)]), [['silence', 6]]);
assertEqual([groups[1].runCount >= 4, groups[1].handlerTimeMs > 0], [true, true]);

moveMailbox('rig', { site: 'site-1' });
assertEqual(listMailboxes('rig')[0].lastMessageAtMs, lastMessageAtMs);
