// Corrects the state-guard.js of a bundle when it is evaluated. Its text is part of the code's hash, so an edit there would
// make each script conflict with the groups that it has attached, and would not reach those.

const BUFFER_BRANCH = 'else if (object instanceof ArrayBuffer) watchElements(';
const PATTERN_FREEZE = 'if (!object.global && !object.sticky) return true;';
const INDEX_ASSIGNMENT = /\.lastIndex\s*=[^=]/;

/** @param {string} source The text of a bundle. */
export function patchStateGuard(source) {
  // The prototype of a subclass has no bytes.
  const patched = source.replace(BUFFER_BRANCH, (text) => text.replace(')', ' && !prototypes.has(object))'));
  // Zod resets the index of every pattern. Other code keeps frozen patterns, which no run has to restore.
  return INDEX_ASSIGNMENT.test(source) ? patched.replace(PATTERN_FREEZE, '') : patched;
}
