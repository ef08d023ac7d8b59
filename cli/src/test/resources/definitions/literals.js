import { assertEqual, assertThrows, importProject, runTwice } from './support.js';

const definition = {
  constants: [undefined, -0, NaN, 5n, 'a"\n\u2028', Uint8Array.of(1), new Map([[1, new Set([2])]]), new Date(3), { 'a b': null }],
  pattern: /a\/b/i,
  helpers: { double: function (value) { return 2 * value; }, renamed: { original() { return 1; } }.original },
  createBriefcase() { return [this.constants, this.pattern.test('A/b'), this.helpers.double(this.helpers.renamed())]; },
};
assertEqual(runTwice(defineGroup('check', definition)), definition.createBriefcase());

// A script that is run again must produce the text that is attached, also if an earlier release attached it.
assertEqual(
  defineGroup('check', { ...definition, createBriefcase: undefined }).source,
  String.raw`{"constants":[undefined,-0,NaN,5n,"a\"\n\u2028",new Uint8Array([1,]),new Map([[1,new Set([2,])],]),new Date(3),{"a b":null,},],"pattern":/a\/b/i,"helpers":{
"double":function (value) { return 2 * value; },
"renamed":Object.values({original() { return 1; }})[0],},"createBriefcase":undefined,}`,
);

const failing = `export default defineGroup('check', {
  onMessage: (message) => {
    message.body.missing.field;
  },
});`;
const first = (await importProject({ 'main.js': failing })).default;
const shifted = (await importProject({ 'main.js': `\uFEFF\n${failing}`.replaceAll('\n', '\r\n') })).default;
assertEqual(shifted, first);
assertEqual(first.handlerMask, 2);
assertThrows(() => runTwice(shifted), 'GROUP_SUSPENDED', /\n {4}at onMessage \(.*main\.js:4\)$/);

var limit = 1;
/** @type {(definition: any, pattern: RegExp) => void} */
const assertRefused = (invalid, pattern) => assertThrows(() => defineGroup('check', invalid), 'INVALID_ARGUMENT', pattern);
assertRefused({ onMessage: () => limit }, /group 'check' at .*literals\.js:33: free variable 'limit' is not a const/);
assertRefused({ async onMessage() {} }, /literals\.js:34: function 'onMessage' is async/);
assertRefused({ *onMessage() {} }, /literals\.js:35: handler 'onMessage' is a generator/);
assertThrows(() => setController({}, { allowMoves: () => true }), 'INVALID_ARGUMENT', /literals\.js:36: unknown hook 'allowMoves'/);
assertRefused({ helpers: [Math.abs.bind(null)] }, /definition\.helpers\[0\] is a built-in or bound function/);
assertRefused(((first) => ({ onMessage: () => first }))(1), /free variable 'first'; declare it with const at the top level/);
assertRefused({ onMessage: () => new Intl.NumberFormat() }, /handlers have no locale data/);
assertRefused({ onMessage: () => readTextFile('a') }, /'readTextFile'; handlers cannot use it/);
assertEqual(runTwice(defineGroup('check', { createBriefcase: () => structuredClone(new Set([1])) })), new Set([1]));
