// The rate of one mailbox when 1% of its messages become dead letters: in the first run, and in two more.
const MESSAGE_COUNT = 50_000;

const strict = defineGroup('strict', {
  onMessage({ sequence }) {
    if (sequence % 100 === 0) throw new Error('invalid reading');
  },
});
const messagesPerSecond = ['rig/0', 'rig/1', 'rig/2'].map((name) => {
  createMailbox(name, { site: 'site-0', groups: strict, onError: 'deadLetter' });
  const sender = openSender();
  const startMs = performance.now();
  for (let index = 0; index < MESSAGE_COUNT; index++) sender.send(name, index);
  sender.close();
  const [{ deadLetterCount }] = waitUntilHandled(name);
  if (deadLetterCount !== MESSAGE_COUNT / 100) throw new Error(`${name} has ${deadLetterCount} dead letters`);
  return Math.round((1000 * MESSAGE_COUNT) / (performance.now() - startMs));
});
console.log(JSON.stringify({ messagesPerSecond }));
