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
