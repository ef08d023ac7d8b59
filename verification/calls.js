// The settings of a script client, and the functions that print its history.

export const settings = JSON.parse(args[1]);
export const CALL_OPTIONS = { timeoutMs: 240_000 };
export const ATTACH_OPTIONS = { callTimeoutMs: CALL_OPTIONS.timeoutMs };

export const pickRandom = (items) => items[Math.floor(Math.random() * items.length)];
export const isRunning = () => Date.now() < settings.endMs;
export const printRecord = (record) => console.log(JSON.stringify({ ...record, endMs: Date.now() }));

/** Records the call's interval and its result or error. Returns the record. */
export function recordCall(operation, fields, call) {
  const record = { operation, ...fields, startMs: Date.now() };
  try {
    record.result = call() ?? null;
  } catch ({ code = null, message, retryable = false, outcome }) {
    record.error = { code, message, retryable, outcome };
  }
  printRecord(record);
  return record;
}

/** Repeats a call that is safe to repeat until it succeeds or fails permanently. Returns its result. */
export function retryCall(operation, fields, call) {
  for (;;) {
    const { result, error } = recordCall(operation, fields, call);
    if (!error) return result;
    if (!error.retryable) throw new Error(`${operation} failed with ${error.code}: ${error.message}`);
    sleep(200);
  }
}
