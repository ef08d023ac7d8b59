// Paging must not call the overrides of a subclass of a built-in collection.
import { assertEqual, assertThrows } from './support.js';

class Series extends Array {
  push(millivolts) {
    return super.push(millivolts / 1000);
  }
}
class DescendingSet extends Set {
  *[Symbol.iterator]() {
    yield* [...super.values()].reverse();
  }
}
class Samples extends Float64Array {
  get length() {
    return 2;
  }
}
class Packet extends DataView {
  get length() {
    return 2;
  }
}
class Frame extends Uint8Array {
  get byteLength() {
    return 2;
  }
}
const createRange = () => Array.from({ length: 9000 }, (_, index) => 1500 + index);
const createState = () => ({
  frozen: Series.from(createRange()),
  named: Series.from(createRange()),
  set: new DescendingSet(createRange()),
  samples: new Samples(9000),
  packet: new Packet(new ArrayBuffer(16), 4),
});
function runStep({ frozen, named, set, samples, packet }) {
  Object.freeze(frozen);
  named.unit = 'V';
  return [frozen[0], named[0], set.union(new Set()).values().next().value, samples.byteLength, packet.byteLength];
}
const group = defineGroup('g', {
  createBriefcase: () => ({ state: createState(), results: [] }),
  onMessage({ body }, { briefcase }) {
    briefcase.results.push(body ? new Frame(8) : runStep(briefcase.state));
  },
});
const mailbox = createTestMailbox('m', { groups: group, timeoutMs: 60_000 });
const state = createState();
const expected = [runStep(state), runStep(state)];
mailbox.send(false);
mailbox.send(false);
assertEqual(mailbox.getBriefcase('g').results, expected);
assertThrows(() => mailbox.send(true), 'GROUP_SUSPENDED', /overrides byteLength/);
