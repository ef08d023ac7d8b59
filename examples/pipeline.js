// A pipeline of three mailboxes: parse text lines, average them in windows, and collect statistics.
// The middle stage moves while the lines are sent, and the result stays exact.
//
//   postrider run examples/pipeline.js

const parse = defineGroup('parse', {
  onMessage({ body }, ctx) {
    const match = /^T=(\d+)C$/.exec(body);
    if (!match) throw new SyntaxError(`expected T=<degrees>C, got "${body}"`);
    ctx.send('pipeline/average', Number(match[1]));
  },
});

const average = defineGroup('average', {
  createBriefcase: () => ({ sum: 0, count: 0 }),
  onMessage({ body }, ctx) {
    ctx.briefcase.sum += body;
    if (++ctx.briefcase.count === ctx.params.windowSize) {
      ctx.send('pipeline/statistics', ctx.briefcase.sum / ctx.briefcase.count);
      ctx.briefcase = { sum: 0, count: 0 };
    }
  },
});

const statistics = defineGroup('statistics', {
  createBriefcase: () => ({ windowCount: 0, minCelsius: Infinity, maxCelsius: -Infinity }),
  onMessage({ body }, { briefcase }) {
    briefcase.windowCount++;
    briefcase.minCelsius = Math.min(briefcase.minCelsius, body);
    briefcase.maxCelsius = Math.max(briefcase.maxCelsius, body);
  },
});

createMailboxes([
  { name: 'pipeline/parse', groups: [{ group: parse, onError: 'deadLetter' }] },
  { name: 'pipeline/average', groups: [{ group: average, params: { windowSize: 100 } }] },
  { name: 'pipeline/statistics', groups: [statistics] },
]);

const lines = Array.from({ length: 5000 }, (_, index) => `T=${20 + Math.floor(index / 100)}C`);
lines.splice(1234, 0, 'T=?');

// A named sender knows how many lines an interrupted run has already delivered.
const sender = openSender('pipeline-loader');
for (const line of lines.slice(sender.getLastSequence('pipeline/parse'))) sender.send('pipeline/parse', line);
for (const node of listNodes()) {
  if (node.state === 'up') moveMailbox('pipeline/average', { node: node.id });
}
sender.close();

waitUntilHandled('pipeline/parse', { transitive: true });
console.log(getBriefcase('pipeline/statistics', statistics));
for (const { error } of listDeadLetters('pipeline/*')) console.log(`Dead letter: ${error.message}`);
deleteDeadLetters('pipeline/*');
deleteMailbox('pipeline/*');
