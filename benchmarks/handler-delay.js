// The longest time from acceptance to the run at 50,000 messages/s: in a new mailbox, with new code, and right after a move.
// With the argument `timers`, each message sets a timer of its own. With `early`, the load starts before the group is attached.
const MESSAGES_PER_MS = 50;
const MESSAGE_COUNT = 250_000;

const defineRevision = (revision) =>
  defineGroup(
    'check',
    `{
      createBriefcase: () => ({ timerCount: 0, maxDelaysMs: [0, 0, 0] }),
      onMessage(message, ctx) {
        const { maxDelaysMs } = ctx.briefcase;
        maxDelaysMs[${revision}] = Math.max(maxDelaysMs[${revision}], Date.now() - message.acceptedAtMs);
        if (ctx.params.setsTimers) ctx.setTimer('deadline/' + message.sequence, 100);
      },
      onTimer(name, ctx) { ctx.briefcase.timerCount++; },
    }`,
  );

createMailbox('rig', { site: 'site-0', groups: defineRevision(0), params: { setsTimers: args[0] === 'timers' } });
if (args[0] !== 'early') waitUntilHandled('rig');
const sender = openSender();
const messagesPerSecond = [0, 1, 2].map((revision) => {
  if (revision > 0) replaceGroup('rig', defineRevision(revision));
  if (revision === 2) moveMailbox('rig', { site: 'site-1' });
  const startMs = Date.now();
  for (let sentCount = 0; sentCount < MESSAGE_COUNT; sleep(2)) {
    const dueCount = Math.min(MESSAGE_COUNT, MESSAGES_PER_MS * (Date.now() - startMs));
    for (; sentCount < dueCount; sentCount++) sender.send('rig', { celsius: sentCount });
  }
  sender.flush();
  return Math.round((1000 * MESSAGE_COUNT) / (Date.now() - startMs));
});
sender.close();
sleep(500);
console.log(JSON.stringify({ messagesPerSecond, ...getBriefcase('rig', 'check') }));
