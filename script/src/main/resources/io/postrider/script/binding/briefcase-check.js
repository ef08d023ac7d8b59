// Encodes the briefcase at the end of a run.
import { taskState } from './context.js';
import { beginStep, controlWords, Phase, Word } from './control.js';
import { checkIntrinsics } from './intrinsics.js';

/** An argument for which a guarded handler only undoes the changes of an aborted run. */
export const NO_RUN = Symbol('no run');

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
    if (first === NO_RUN) return undefined;
    const result = handler.call(this, first, second);
    checkIntrinsics();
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
