import { assertEqual } from './support/assertions.js';

const ENTRY_COUNT = 20_000;
const UPDATE_COUNT = 3000;

const store = defineGroup('store', {
  createBriefcase({ entryCount }) {
    const entries = Array.from({ length: entryCount }, (_, index) => [index, { count: 0, text: 'x'.repeat(90) }]);
    return { nested: { table: new Map(entries) }, history: [] };
  },
  onMessage({ body: index }, { briefcase }) {
    briefcase.latest = briefcase.nested.table.get(index);
    briefcase.latest.count++;
    briefcase.nested.table.delete(ENTRY_COUNT - 1 - index);
    briefcase.history.push(`update ${index}`);
  },
});

createMailbox('store', { site: 'site-0', groups: { group: store, params: { entryCount: ENTRY_COUNT }, timeoutMs: 60_000 } });
const sender = openSender();
for (let index = 0; index < UPDATE_COUNT; index++) {
  sender.send('store', index);
  if (index % 1000 === 500) moveMailbox('store', { site: index === 1500 ? 'site-0' : 'site-1' });
}
sender.close();
waitUntilHandled('store');

const { nested, latest, history } = getBriefcase('store', store);
assertEqual(nested.table.size, ENTRY_COUNT - UPDATE_COUNT);
assertEqual([...nested.table].filter(([index, { count }]) => count !== (index < UPDATE_COUNT ? 1 : 0)), []);
assertEqual(latest === nested.table.get(UPDATE_COUNT - 1), true);
assertEqual(history.join(), Array.from({ length: UPDATE_COUNT }, (_, index) => `update ${index}`).join());
deleteMailbox('store');

const linkedList = defineGroup('linkedList', {
  onMessage({ body: index }, { briefcase }) {
    const node = { previous: briefcase.tail, links: Object.assign(new Map(), { unit: [index] }), holes: new Array(2) };
    briefcase.tail?.links.set(new Set([node]), new RangeError('link', { cause: [node] }));
    briefcase.head ??= node;
    briefcase.tail = node;
  },
});
createMailbox('list', { groups: linkedList });
for (let index = 0; index < 400; index++) {
  sendMessage('list', index);
  waitUntilHandled('list');
}
const { head, tail } = getBriefcase('list', linkedList);
let node = tail;
for (let index = 399; index > 0; index--, node = node.previous) {
  const [[key, error]] = node.previous.links;
  assertEqual([node.links.unit, key.has(node), error.cause[0] === node, error.name, Object.keys(error)], [[index], true, true, 'RangeError', []]);
  assertEqual([node.holes.length, Object.keys(node.holes)], [2, []]);
}
assertEqual(node === head, true);
deleteMailbox('list');
