// The codes of requests and results. WorkerProtocol.java documents them.
import { ByteWriter } from './byte-writer.js';

export const Command = Object.freeze({
  LOCATION: 0,
  CODE: 1,
  DEFINITION: 2,
  FORGET_CODE: 3,
  FORGET_DEFINITIONS: 4,
  UNLOAD: 5,
  LOAD: 6,
  REPLAYED_LOCATION: 7,
});

export const Item = Object.freeze({
  SEND: 0,
  SET_TIMER: 1,
  CANCEL_TIMER: 2,
  LOG: 3,
  CONTROL: 4,
  COMMITTED: 5,
  UNCOMMITTED: 6,
  DEFERRED: 7,
  PREEMPTED: 8,
  EVICTED: 9,
  FAILED: 10,
  TICKS: 11,
});

export const BriefcaseForm = Object.freeze({ NONE: 0, WHOLE: 1, ALL_PAGES: 2, CHANGED_PAGES: 3 });

/** The results of the current batch. */
export const output = new ByteWriter();
