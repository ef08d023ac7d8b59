// A test campaign, from the first mailbox to the JUnit report. It is safe to interrupt and run again.
//
//   postrider run examples/campaign.js [RIG_COUNT] [REPORT_PATH]
//   postrider devices --rigs RIG_COUNT        (in a second terminal)

const rigCount = Number(args[0] ?? 600);
const reportPath = args[1] ?? 'campaign.xml';
const sites = [...new Set(listNodes().map((node) => node.site))].sort();
const rigs = Array.from({ length: rigCount }, (_, index) => `rig/${index}`);

// Checks readings and test outputs, and reports each failure to the summary of the rig's site.
const limits = defineGroup('limits', {
  createBriefcase: () => ({ messageCount: 0, overheatCount: 0, failedTests: [] }),
  onMessage({ body }, ctx) {
    ctx.briefcase.messageCount++;
    if (body.kind === 'probe' && body.celsius > ctx.params.maxCelsius) {
      ctx.briefcase.overheatCount++;
      this.reportFailure(ctx);
    } else if (body.kind === 'test' && !body.passed) {
      ctx.briefcase.failedTests.push(body.name);
      this.reportFailure(ctx);
    }
  },
  reportFailure(ctx) {
    const { sites } = ctx.params;
    const rigIndex = Number(ctx.mailbox.split('/')[1]);
    ctx.send(`summary/${sites[rigIndex % sites.length]}`, { rig: ctx.mailbox });
  },
});

const summary = defineGroup('summary', {
  createBriefcase: () => ({ failureCount: 0, rigs: new Set() }),
  onMessage({ body }, ctx) {
    ctx.briefcase.failureCount++;
    ctx.briefcase.rigs.add(body.rig);
  },
});

// Every message restarts the timer, so it expires only if the rig stops sending.
const heartbeat = defineGroup('heartbeat', {
  createBriefcase: () => ({ state: 'waiting' }),
  onAttach: (ctx) => ctx.setTimer('heartbeat', ctx.params.startTimeoutMs),
  onMessage({ body }, ctx) {
    ctx.briefcase.state = body.kind === 'done' ? 'done' : 'running';
    if (body.kind === 'done') ctx.cancelTimer('heartbeat');
    else ctx.setTimer('heartbeat', ctx.params.timeoutMs);
  },
  onFailover(ctx) {
    // The rig could not deliver during the failover, so that time does not count.
    if (ctx.briefcase.state === 'running') ctx.setTimer('heartbeat', ctx.params.timeoutMs);
  },
  onTimer(name, ctx) {
    ctx.briefcase.state = 'silent';
  },
});

// The bug: probe readings have no name, so the first one throws and suspends the group.
const buggyAlarms = defineGroup('alarms', {
  createBriefcase: () => ({ soakCount: 0 }),
  onMessage({ body }, ctx) {
    if (body.name.startsWith('soak')) ctx.briefcase.soakCount++;
  },
});

const fixedAlarms = defineGroup('alarms', {
  createBriefcase: () => ({ soakCount: 0 }),
  onMessage({ body }, ctx) {
    if (body.kind === 'alarm' && body.name.startsWith('soak')) ctx.briefcase.soakCount++;
  },
});

const sensorRange = defineGroup('sensorRange', {
  createBriefcase: () => ({ firstSequence: 0, messageCount: 0, outOfRangeCount: 0 }),
  onMessage({ body, sequence }, ctx) {
    ctx.briefcase.firstSequence ||= sequence;
    ctx.briefcase.messageCount++;
    if (body.celsius < -40 || body.celsius > 200) ctx.briefcase.outOfRangeCount++;
  },
});

function waitWhileAnyRigIs(...states) {
  const hasState = (briefcase) => states.includes(briefcase.state);
  while (Object.values(getBriefcases(rigs, heartbeat)).some(hasState)) sleep(500);
}

createMailboxes(sites.map((site) => ({ name: `summary/${site}`, site, groups: [summary] })));
createMailboxes(rigs, {
  site: sites[0],
  groups: [
    { group: limits, params: { maxCelsius: 85, sites } },
    { group: heartbeat, params: { startTimeoutMs: 600_000, timeoutMs: 10_000 } },
    buggyAlarms,
  ],
});
console.log(`Created ${rigCount} rig mailboxes at ${sites[0]}; waiting for the devices`);
waitWhileAnyRigIs('waiting');

attachGroup(rigs, sensorRange);
console.log('Attached the sensorRange check while the devices send');

const suspended = waitUntilHandled(rigs, { onSuspended: 'report' });
if (suspended.length > 0) console.log(`${suspended.length} alarms checks are suspended: ${suspended[0].error.message}`);
replaceGroup(rigs, fixedAlarms);
console.log('Replaced the alarms check, which continues at the message that failed');

const moves = moveMailboxes(planMoves(rigs));
console.log(`Moved ${moves.length} mailboxes to the sites of their devices`);

waitWhileAnyRigIs('running');
waitUntilHandled(rigs, { transitive: true });

const briefcases = [limits, heartbeat, sensorRange].map((group) => getBriefcases(rigs, group));
const cases = rigs.map((name, index) => {
  const [{ overheatCount, failedTests }, { state }, { outOfRangeCount }] = briefcases.map((byRig) => byRig[name]);
  const reasons = [
    overheatCount > 0 && `${overheatCount} readings above 85 °C`,
    failedTests.length > 0 && `failed ${failedTests.join(', ')}`,
    outOfRangeCount > 0 && `${outOfRangeCount} readings outside the sensor's range`,
    state !== 'done' && 'heartbeat missing',
  ];
  return { suite: sites[index % sites.length], name, failure: reasons.filter(Boolean).join('; ') };
});
writeJUnitReport(reportPath, cases);

const summaries = Object.entries(getBriefcases('summary/*', summary));
console.table(summaries.map(([name, { failureCount, rigs }]) => ({ name, failureCount, rigCount: rigs.size })));
console.log(`${cases.filter((testCase) => testCase.failure).length} of ${rigCount} rigs failed their checks`);
