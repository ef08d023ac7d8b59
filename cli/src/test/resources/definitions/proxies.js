// A copy of a proxy lacks the values that its traps compute.
import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const proxy = 'new Proxy({ oven: 250 }, { get: (limits, name) => limits[name] ?? 85 })';
const imported = formatScript(`import { LIMITS, SITE } from './limits.js'`, 'LIMITS.rig + SITE.limits.rig');
assertEqual(await runProject({ 'limits.js': `export const LIMITS = ${proxy}, SITE = { limits: ${proxy} };`, 'main.js': imported }), [170, 170]);
assertMatches(await findProjectError({ 'main.js': formatScript(`const LIMITS = ${proxy}`, 'LIMITS.rig') }), /LIMITS is a Proxy/);

const strict = `new Proxy({ oven: 250 }, { get(limits, name) { if (typeof name === 'string' && !(name in limits)) throw new Error(name); return limits[name]; } })`;
assertMatches(await findProjectError({ 'main.js': formatScript(`const LIMITS = ${strict}`, 'LIMITS.oven') }), /LIMITS is a Proxy/);
const strictUser = formatScript(`import { LIMITS } from './limits.js'`, 'LIMITS.rig');
assertMatches(await findProjectError({ 'limits.js': `export const LIMITS = ${strict};`, 'main.js': strictUser }), /Error: rig/);

// A copy is read-only, so it needs no trap that only checks writes.
const checked = 'new Proxy({ oven: 250 }, { set: () => false })';
assertEqual(await runProject({ 'main.js': formatScript(`const LIMITS = ${checked}`, 'LIMITS.oven') }), [250, 250]);
for (const value of [`new Proxy(${proxy}, {})`, 'Proxy.revocable({}, { has: () => true }).proxy', `new Map([[1, [${proxy}]]])`]) {
  assertMatches(await findProjectError({ 'main.js': formatScript(`const LIMITS = ${value}`, 'LIMITS') }), /is a Proxy/);
  const attached = `createTestMailbox('m', { groups: defineGroup('g', {}), params: { limits: ${value} } })`;
  assertMatches(await findProjectError({ 'main.js': attached }), /params contain a Proxy/);
}

const filling = 'new Proxy({}, { get: (table, name) => (table[name] ??= 0) })';
assertMatches(await findProjectError({ 'main.js': formatScript(`const COUNTS = ${filling}`, 'Object.keys(COUNTS)') }), /COUNTS is a Proxy/);

const storing = `export const LIMITS = new Proxy({ oven: 250 }, { get: (limits, name) => (limits[name] ??= 85) });`;
const storingUser = formatScript(`import { LIMITS } from './limits.js'`, 'LIMITS.oven');
assertEqual(await runProject({ 'limits.js': storing, 'main.js': storingUser }), [250, 250]);
