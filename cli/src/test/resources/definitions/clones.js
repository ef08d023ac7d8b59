import { assertEqual, assertThrows, compileGroup, readResult } from './support.js';

class Average {
  sum = 0;
  add(value) {
    this.sum += value;
    return this.sum;
  }
}
const INITIAL = { average: new Average(), check: (value) => value > 1, pattern: /a/, samples: new Float32Array(2) };
const group = defineGroup('g', {
  createBriefcase: () => INITIAL,
  onMessage({ body }, { briefcase, params }) {
    const frame = new Uint8Array(8);
    const error = Object.assign(new RangeError('hot', { cause: frame }), { code: 5 });
    const source = { frame, payload: frame.subarray(4), match: 'ab'.match(/b/), average: new Average(), error, sparse: new Array(3) };
    source.map = new Map([[source, new Set([new Date(5)])]]);
    const copy = structuredClone(source);
    copy.payload[0] = 9;
    const bytes = structuredClone(params.bytes);
    briefcase.result = [
      [briefcase.average.add(5), briefcase.check(2), briefcase.pattern.test('a'), ++briefcase.samples[0], ++bytes[0]],
      [copy.frame[4], frame[4], copy.match.index, copy.average.sum, copy.average instanceof Average, copy.sparse.length, 0 in copy.sparse],
      [copy.error instanceof RangeError, copy.error.message, copy.error.cause === copy.frame, Object.keys(copy.error)],
      [...copy.map.get(copy)][0].getTime() + body,
    ];
  },
});
const mailbox = createTestMailbox('m', { groups: group, params: { bytes: new Uint8Array(1) } });
readResult(mailbox);
assertEqual(readResult(mailbox), [[10, true, true, 2, 1], [9, 0, 1, 0, false, 3, false], [true, 'hot', true, ['code']], 5]);

for (const members of [`Object.defineProperty(this, 'max', { value: 1 })`, `this[Symbol.for('max')] = 1`, 'limits.set(this, 1)']) {
  const refused = await compileGroup(`import { DEFAULTS } from './limit.js'`, 'createBriefcase: () => DEFAULTS', {
    'limit.js': `const limits = new WeakMap(); class Limit { constructor() { ${members}; } getMax() { return limits.get(this); } }
      export const DEFAULTS = { limit: new Limit() };`,
  });
  assertThrows(() => createTestMailbox('m', { groups: refused }), 'GROUP_SUSPENDED', /value.limit: it is an instance of Limit/);
}
