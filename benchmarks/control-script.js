// Times the bulk calls and pipelined sends of a control script, and checks their results.
//
//   postrider run benchmarks/control-script.js [MAILBOX_COUNT] [MESSAGE_COUNT]

const mailboxCount = Number(args[0] ?? 200_000);
const messageCount = Number(args[1] ?? 2_000_000);
const names = Array.from({ length: mailboxCount }, (_, index) => `bulk/${index}`);
const sites = [...new Set(listNodes().map((node) => node.site))];
const durationsMs = {};

function measureCall(label, action) {
  const startMs = performance.now();
  const result = action();
  durationsMs[label] = Math.round(performance.now() - startMs);
  return result;
}

function checkBriefcases(briefcases) {
  const counts = Object.values(briefcases).map((briefcase) => briefcase.count);
  const totalCount = counts.reduce((sum, count) => sum + count, 0);
  if (counts.length !== mailboxCount || totalCount !== messageCount) {
    throw new Error(`${counts.length} briefcases count ${totalCount} messages; expected ${mailboxCount} and ${messageCount}`);
  }
}

const defineCounter = (step) =>
  defineGroup('counter', {
    step,
    createBriefcase: () => ({ count: 0 }),
    onMessage(message, ctx) {
      ctx.briefcase.count += this.step;
    },
  });

measureCall('create', () => createMailboxes(names.map((name, index) => ({ name, site: sites[index % sites.length] }))));
measureCall('attach', () => attachGroup('bulk/*', defineCounter(2)));
measureCall('replace', () => replaceGroup('bulk/*', defineCounter(1)));
measureCall('send', () => {
  const sender = openSender();
  const busyCount = Math.min(mailboxCount, 1000);
  for (let index = 0; index < messageCount; index++) sender.send(names[index % busyCount], { kind: 'probe', celsius: index / 16 });
  sender.close();
});
measureCall('wait', () => waitUntilHandled('bulk/*'));
checkBriefcases(measureCall('read', () => getBriefcases('bulk/*', 'counter')));
measureCall('list', () => listMailboxes('bulk/*'));
checkBriefcases(measureCall('detach', () => detachGroup('bulk/*', 'counter')));
measureCall('delete', () => deleteMailbox('bulk/*'));
console.log(JSON.stringify({ durationsMs, sendsPerSecond: Math.round((messageCount * 1000) / durationsMs.send) }));
