import { assertEqual, readRecorded, recorder, waitUntil } from './support/assertions.js';

const ticker = defineGroup('ticker', {
  createBriefcase: () => ({ tickCount: 0, otherTimers: [] }),
  onAttach(ctx) {
    ctx.setTimer('tick', 20, { repeat: true });
    ctx.setTimer('once', 200);
    ctx.setTimer('cancelled', 1);
    ctx.cancelTimer('cancelled');
    ctx.setTimer('superseded', 1);
    ctx.setTimer('superseded', 3_600_000);
  },
  onMessage: (message, ctx) => ctx.cancelTimer('tick'),
  onTimer(name, ctx) {
    if (name === 'tick') ctx.send('timers/output', ctx.briefcase.tickCount++);
    else ctx.briefcase.otherTimers.push(name);
  },
});

createMailbox('timers/output', { groups: [recorder] });
createMailbox('timers/ticker', { site: 'site-0', groups: [ticker] });
for (let moveCount = 1; moveCount <= 6; moveCount++) {
  moveMailbox('timers/ticker', { site: `site-${moveCount % 3}` });
  const { tickCount } = getBriefcase('timers/ticker', ticker);
  waitUntil(() => getBriefcase('timers/ticker', ticker).tickCount > tickCount);
}
waitUntil(() => getBriefcase('timers/ticker', ticker).otherTimers.length > 0);
sendMessage('timers/ticker', 'stop');
waitUntilHandled('timers/ticker');

const { tickCount, otherTimers } = getBriefcase('timers/ticker', ticker);
assertEqual(otherTimers, ['once']);
assertEqual(readRecorded('timers/output'), [...Array(tickCount).keys()]);
