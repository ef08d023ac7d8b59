// Applies seeded operations to a briefcase in a cluster and to a plain object, with commits, rollbacks, moves and replacements between them.
import { assertEqual } from './support.js';

const SEED_COUNT = Number(args[0] ?? 4);
const STEP_COUNT = 150;

class Lower {}
class Upper {}
class Rows extends Array {}
const PHASES = Object.freeze({ heating: Object.freeze({}), cooling: Object.freeze({}) });

/** @type {(random: {state: number}, count: number) => number} */
function drawInteger(random, count) {
  random.state = (Math.imul(random.state, 1103515245) + 12345) | 0;
  return (random.state >>> 8) % count;
}

function createValue(random, { slots }, params) {
  const other = slots[drawInteger(random, slots.length)];
  const length = drawInteger(random, 2) ? 2 : 200;
  const step = params.steps[drawInteger(random, 2)];
  const text = 'x'.repeat(100);
  switch (drawInteger(random, 10)) {
    case 0: return Object.assign(new Lower(), { other });
    case 1: return Object.assign(new Upper(), Object.fromEntries(Array.from({ length }, (_, index) => [`key${index}`, [text, step]])));
    case 2: return drawInteger(random, 2) ? PHASES.heating : PHASES.cooling;
    case 3: return step;
    case 4: return Rows.from({ length }, () => Object.assign(new Upper(), { text, other }));
    case 5: return new Map([...Array.from({ length }, (_, index) => [index, text]), [step, other], [PHASES.cooling, new Lower()]]);
    case 6: return { text: text.repeat(length), limits: step.limits };
    case 7: return other;
    default: return (other instanceof Map ? [...other.values()] : Object.values(other)).findLast((member) => typeof member === 'object') ?? {};
  }
}

/** Returns what the run observed. */
function applyOperation(seed, briefcase, params) {
  const random = { state: seed };
  const { slots } = briefcase;
  const value = createValue(random, briefcase, params);
  const index = drawInteger(random, slots.length);
  const target = slots[index];
  const observed = [target.constructor.name, target === value, target === PHASES.cooling, params.steps.indexOf(target)];
  if (Object.isFrozen(target) || 'version' in target || drawInteger(random, 2)) slots[index] = value;
  else if (target instanceof Map) observed.push(target.has(value), target.set(value, target).size, target.delete(drawInteger(random, 200)));
  else if (Array.isArray(target)) observed.push(target.push(value), target.shift().constructor.name);
  else target[`key${drawInteger(random, 3)}`] = value;
  return observed.join();
}

/** Returns one line for each object, with its class and members. */
function describeGraph(roots) {
  const ids = new Map([[roots, 0]]);
  const lines = [];
  for (const object of ids.keys()) {
    const members = (object instanceof Map ? [...object] : Object.entries(object)).flat();
    for (const member of members) if (typeof member === 'object' && !ids.has(member)) ids.set(member, ids.size);
    lines.push(`${object.constructor.name} ${members.map((member) => (ids.has(member) ? `#${ids.get(member)}` : String(member).slice(0, 9)))}`);
  }
  return lines;
}

const base = {
  createBriefcase: () => ({ slots: [{}, {}, {}, {}, {}, {}], trace: [] }),
  onMessage({ body }, { briefcase, params }) {
    if (body === null) briefcase.trace.push(...describeGraph([PHASES, ...params.steps, briefcase.slots]));
    else briefcase.trace.push(applyOperation(body.seed, briefcase, params));
    if (body?.throws) throw new Error('rollback');
  },
};
// Each version has the same objects at other indexes of its bundle.
const groups = [{}, { extra: () => new Rows() }, { extra: () => [PHASES, Reflect.construct(Upper, [])] }].map((members) =>
  defineGroup('g', { ...members, ...base }),
);

for (let seed = 1; seed <= SEED_COUNT; seed++) {
  const random = { state: seed };
  const mailbox = `differential/${seed}`;
  const expected = base.createBriefcase();
  const params = { steps: [0, 0].map((version) => ({ version, limits: { version } })) };
  createMailbox(mailbox, { groups: { group: groups[0], params, onError: 'deadLetter' } });
  const sendBody = (body) => {
    sendMessage(mailbox, body);
    if (!body?.throws) base.onMessage({ body }, { briefcase: expected, params });
  };
  for (let version = 1; version <= STEP_COUNT; version++) {
    sendBody({ seed: drawInteger(random, 1 << 24), throws: drawInteger(random, 20) === 0 });
    const action = drawInteger(random, 20);
    // A failing run would make a pending replacement take over early.
    if (action < 4) waitUntilHandled(mailbox, { onSuspended: 'report' });
    if (action === 0) replaceGroup(mailbox, groups[drawInteger(random, groups.length)]);
    else if (action === 1) {
      const index = drawInteger(random, 2);
      params.steps[index] = { version, limits: drawInteger(random, 2) ? params.steps[index].limits : { version } };
      setParams(mailbox, 'g', { params });
    } else if (action === 4) moveMailbox(mailbox, { site: `site-${drawInteger(random, 3)}` });
  }
  sendBody(null);
  waitUntilHandled(mailbox, { onSuspended: 'report' });
  const { trace } = getBriefcase(mailbox, 'g');
  for (const [index, line] of expected.trace.entries()) assertEqual([seed, index, trace[index]], [seed, index, line]);
}
