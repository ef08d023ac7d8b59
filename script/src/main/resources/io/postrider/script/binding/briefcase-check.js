// Encodes the briefcase at the end of a run.
import { taskState } from './context.js';
import { beginStep, controlWords, Phase, Word } from './control.js';

export function checkBriefcase() {
  beginStep(Phase.COMMIT);
  try {
    taskState.slot.checkBriefcase();
  } catch (error) {
    // A limit fails the task's commit and not the run, so that the shard skips no message for it.
    if (error instanceof RangeError) controlWords[Word.COMPLETED_COUNT] = taskState.runCount;
    throw error;
  }
}

/**
 * Returns a handler that also replaces each package object that the run has changed and left in the briefcase by a copy.
 * state-guard.js calls it, and then undoes the changes.
 * @param {Function} handler @param {boolean} returnsBriefcase
 */
export const addPackageCheck = (handler, returnsBriefcase) =>
  /** @this {unknown} @param {unknown} first @param {unknown} second */
  function (first, second) {
    const result = handler.call(this, first, second);
    const { slot } = taskState;
    const { code } = slot.definition;
    if (code.packageSnapshot === null) return result;
    const hasBriefcase = returnsBriefcase && result !== undefined;
    if (hasBriefcase) slot.replaceBriefcase(result);
    code.isEndingRun = true;
    checkBriefcase();
    code.isEndingRun = false;
    return hasBriefcase ? slot.briefcase : result;
  };
