import { assertEqual, compileGroup, formatHandler, readResult } from './support.js';

const compileVersion = (/** @type {number} */ max) =>
  compileGroup(
    `import { fitLine, getDefaults, getInitialState } from 'fits'`,
    `createBriefcase: ({ length }) => ({ fit: fitLine(3), state: getInitialState(), defaults: getDefaults(), text: 'x'.repeat(length) }),
    ${formatHandler('[b.fit.slope, ++b.state.counts[0], getInitialState() === b.state, b.defaults.limits.max, getDefaults() === b.defaults]')}`,
    {
      'node_modules/fits/index.js': `const fit = { slope: 0 }, state = { counts: [0] }, defaults = { limits: { max: ${max} } };
        export const fitLine = (x) => Object.assign(fit, { slope: 2 * x }), getInitialState = () => state, getDefaults = () => defaults;`,
    },
  );

for (const length of [0, 5000]) {
  const mailbox = createTestMailbox('m', { groups: await compileVersion(250), params: { length } });
  assertEqual(readResult(mailbox), [6, 1, true, 250, true]);
  assertEqual(readResult(mailbox), [6, 2, false, 250, true]);
  mailbox.replaceGroup(await compileVersion(85));
  assertEqual(readResult(mailbox), [6, 3, false, 250, false]);
}

// Like moment, each instance refers to a shared locale that caches patterns and formats.
const timeGroup = await compileGroup(
  `import { Time } from 'times'; import { EPOCH } from './epoch.js'`,
  `createBriefcase: ({ length }) => ({ time: new Time().parse('Feb'), epoch: EPOCH, locale: new Time()._locale, text: 'x'.repeat(length) }),
  ${formatHandler(`[b.time.parse('Mar')._locale === new Time()._locale, b.epoch === EPOCH && b.locale === EPOCH._locale]`)}`,
  {
    'epoch.js': `import { Time } from 'times'; export const EPOCH = new Time();`,
    'node_modules/times/index.js': `class Locale { _ordinal = /th/; _formats = {}; _patterns = []; }
      const locale = new Locale();
      export class Time {
        _locale = locale;
        parse(text) {
          this._locale._patterns.push((this._locale._lastPattern = new RegExp(text)));
          this._locale._formats[text] = text;
          this._locale._lastFormats = { text };
          return this;
        }
      }`,
  },
);
for (const length of [0, 5000]) {
  const mailbox = createTestMailbox('m', { groups: timeGroup, params: { length } });
  assertEqual([...readResult(mailbox), ...readResult(mailbox)], [true, true, true, true]);
  assertEqual(mailbox.getBriefcase('g').epoch, { _locale: { _ordinal: '/th/', _formats: {}, _patterns: [] } });
}

// Like a schema of zod 3, the instance fills `_cached` at its first use.
const schemaGroup = await compileGroup(`import { schema } from 'schemas'`, `createBriefcase: () => ({ schema }), ${formatHandler('b.schema.parse() && b.schema === schema')}`, {
  'node_modules/schemas/index.js': `class Schema { _cached = null; check = () => true; parse() { return (this._cached ??= { keys: ['a'] }); } }
    export const schema = new Schema();`,
});
const schemaMailbox = createTestMailbox('m', { groups: schemaGroup });
assertEqual([readResult(schemaMailbox), readResult(schemaMailbox)], [true, true]);
