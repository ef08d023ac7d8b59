import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

for (const [statements, expression, expected] of [
  ['const table = {}; table.limit = 85', '({ table }).table.limit', 85],
  ['function isEven(n) { return n === 0 || isOdd(n - 1); } const isOdd = (n) => n !== 0 && isEven(n - 1)', 'isEven(10)', true],
  ['const IDLE = {}, phases = { idle: IDLE }, order = new Map([[IDLE, 7]])', 'order.get(phases.idle)', 7],
  ['const units = { scale: (n) => n * units.factor, factor: 3 }', 'units.scale(2)', 6],
  ['const { abs } = Math, weights = Float64Array.of(-0.5)', 'abs(weights[0])', 0.5],
  ['const K = 2, twice = (n) => K * n; class A { static x = twice(2); } class B extends A { #y = 1; get y() { return this.#y; } }', 'B.x + new B().y', 5],
  ['class Range { constructor(max) { this.max = max; } has(n) { return n < this.max; } } const range = new Range(3)', 'range.has(2) && range instanceof Range', true],
  ['class A { constructor() { this.f = this.f.bind(this); } f() { return 1; } }', 'new A().f()', 1],
  ['const WORD = /\\w/g', 'WORD.exec("ab")[0] + "ab".replace(WORD, "x")', 'axx'],
  ['const MAX = 1000.5, UNIT = MAX + " V"', 'MAX + UNIT', '1000.51000.5 V'],
  ['const Date = 4', 'Date', 4],
  ['const a = [1], b = a, readA = () => a, readB = (a) => b[0] + a', 'readA()[0] + readB(5)', 7],
]) {
  assertEqual([statements, await runProject({ 'main.js': formatScript(statements, expression) })], [statements, [expected, expected]]);
}

const counter = 'class Counter { count = 0; add() { return ++this.count; } }';
const useCounter = 'message.body === 1 ? new Counter() : ctx.briefcase[0].add()';
assertEqual(await runProject({ 'main.js': formatScript(counter, useCounter) }), [{ count: 1 }, 1]);

for (const [statements, expression, pattern] of [
  [counter.replaceAll('count', '#count'), useCounter, /cannot encode briefcase/],
  ['const seen = []', 'seen.push(1)', /TypeError/],
  ['const counts = new Int32Array(1)', 'counts[0]++', /the run changed 'counts' in the script/],
  ['class Ids { static #n = 0; static next() { return Ids.#n++; } }', 'Ids.next()', /the run changed 'this.#n'/],
  ['class Limits { static #max = 1; static raise() { this.#max++; } } Limits.raise()', 'Limits.name', /Limits would have another value/],
  ['class Limits {} Limits.max = 5', 'Limits.max', /Limits\["max"\] would have another value in handlers/],
  ['const next = (() => { let n = 0; return () => n++; })()', 'next()', /free variable 'n'/],
  ['const list = []; list.push(list)', 'list.length', /list is cyclic/],
]) {
  assertMatches(await findProjectError({ 'main.js': formatScript(statements, expression) }), pattern);
}
