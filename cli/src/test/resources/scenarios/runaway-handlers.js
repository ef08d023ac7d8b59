import { assertEqual, assertMatches, assertThrows, readRecorded, recorder } from './support/assertions.js';

const groupsByLine = {
  4: defineGroup('loop', { onMessage() { for (;;); } }),
  5: defineGroup('recursion', { onMessage() { this.onMessage(); } }),
  6: defineGroup('allocation', { onMessage() { for (const arrays = []; ; ) arrays.push(new Array(1e5).fill(0.5)); } }),
};

for (const [line, group] of Object.entries(groupsByLine)) {
  const name = `runaway/${group.name}`;
  createMailbox(name, { groups: [group === groupsByLine[4] ? { group, timeoutMs: 300 } : group, recorder] });
  sendMessage(name, 'reading');
  const [{ group: groupName, error }] = waitUntilHandled(name, { onSuspended: 'report' });
  assertEqual(groupName, group.name);
  assertMatches(`${error.message}\n${error.stack}`, new RegExp(`runaway-handlers\\.js:${line}\\b`));
  assertEqual(readRecorded(name), ['reading']);
}
assertEqual(listNodes().map((node) => node.state), ['up', 'up', 'up']);
deleteMailbox('runaway/*', { force: true });

var maxCelsius = 85;
assertThrows(() => defineGroup('free', { onMessage: () => maxCelsius }), 'INVALID_ARGUMENT', /(?=.*maxCelsius)(?=.*:22\b)/s);
assertThrows(() => defineGroup('syntax', '{\n onMessage( { } '), 'INVALID_ARGUMENT', /syntax/);
