import { assertEqual } from './support.js';

class Packet extends ArrayBuffer {
  increment() {
    return ++new Uint8Array(this)[0];
  }
}
const createState = (/** @type {number} */ length) => ({ packet: new Packet(length), whole: new Uint8Array(new Packet(length)), part: new Uint8Array(new Packet(length), 2) });
const runStep = ({ packet, whole, part }) => [packet, whole.buffer, part.buffer].map((buffer) => buffer instanceof Packet && buffer.increment());
const group = defineGroup('g', {
  createBriefcase: ({ length }) => ({ state: createState(length), results: [] }),
  onMessage(_, { briefcase }) {
    briefcase.results.push(...runStep(briefcase.state));
  },
});
for (const length of [8, 80_000]) {
  const mailbox = createTestMailbox('m', { groups: group, params: { length }, timeoutMs: 60_000 });
  mailbox.send(0);
  mailbox.send(0);
  assertEqual(mailbox.getBriefcase('g').results, [1, 1, 1, 2, 2, 2]);
}
