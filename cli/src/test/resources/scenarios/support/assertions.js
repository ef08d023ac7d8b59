function serializeValue(value) {
  return JSON.stringify(value, function (key, member) {
    const original = this[key];
    if (original instanceof Date) return { Date: original.getTime() };
    if (member instanceof Map || member instanceof Set || member instanceof Uint8Array) {
      return { [member.constructor.name]: [...member] };
    }
    const isJson = typeof member !== 'bigint' && (typeof member !== 'number' || Number.isFinite(member));
    return isJson ? member : { [typeof member]: String(member) };
  });
}

export function assertEqual(actual, expected) {
  if (serializeValue(actual) !== serializeValue(expected)) {
    throw new Error(`expected ${serializeValue(expected)}, got ${serializeValue(actual)}`);
  }
}

export function assertMatches(text, pattern) {
  if (!pattern.test(text)) throw new Error(`expected ${pattern} in ${text}`);
}

export function assertThrows(action, code, messagePattern = /./) {
  try {
    action();
  } catch (error) {
    if (!(error instanceof Error) || error.code !== code) throw error;
    assertMatches(error.message, messagePattern);
    return error;
  }
  throw new Error(`expected ${code} from ${action}`);
}

export function waitUntil(condition) {
  const deadlineMs = Date.now() + 60_000;
  while (!condition()) {
    if (Date.now() > deadlineMs) throw new Error(`timeout in ${condition}`);
    sleep(20);
  }
}

export const recorder = defineGroup('recorder', {
  createBriefcase: () => [],
  onMessage: (message, ctx) => void ctx.briefcase.push(message.body),
});

export function readRecorded(mailbox) {
  waitUntilHandled(mailbox, { onSuspended: 'report' });
  return getBriefcase(mailbox, recorder);
}
