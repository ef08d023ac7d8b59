// A fleet with known rates and one late rig, against which to check status and the dashboard.
// postrider run benchmarks/diagnostics.js RIG_COUNT SECONDS
const [rigCount, durationSeconds] = args.map(Number);
const TICK_MS = 100;
const FLEET_MESSAGES_PER_TICK = 1000;
const MESSAGES_PER_TICK = { 'press/1': 30, 'press/2': 10, 'oven/7': 2, 'press/3': 1 };

const limits = defineGroup('limits', {
  onMessage({ body }, ctx) {
    ctx.briefcase.isTooHot = body.celsius > ctx.params.maxCelsius;
    ctx.setTimer('silence', 3_600_000);
  },
  onTimer() {},
});
const spectrum = defineGroup('spectrum', {
  onMessage() {
    for (const endMs = Date.now() + 60; Date.now() < endMs; );
  },
});
const rigs = Array.from({ length: rigCount }, (_, index) => `rig/${index}`);
createMailboxes([...rigs, ...Object.keys(MESSAGES_PER_TICK)], { groups: limits, params: { maxCelsius: 85 } });
attachGroup('oven/7', spectrum);
const sender = openSender('gateway-1', { site: 'site-1' });
console.log('sending');

const startMs = Date.now();
for (let tick = 0; tick * TICK_MS < 1000 * durationSeconds; tick++) {
  for (let index = 0; index < FLEET_MESSAGES_PER_TICK; index++) {
    sender.send(rigs[(tick * FLEET_MESSAGES_PER_TICK + index) % rigCount], { celsius: 20 });
  }
  for (const [name, count] of Object.entries(MESSAGES_PER_TICK)) {
    for (let index = 0; index < count; index++) sender.send(name, { celsius: 20 });
  }
  sleep(Math.max(0, startMs + (tick + 1) * TICK_MS - Date.now()));
}
