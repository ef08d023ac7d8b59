// A copy of a proxy lacks the values that its traps compute.
import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const proxy = 'new Proxy({ oven: 250 }, { get: (limits, name) => limits[name] ?? 85 })';
const imported = formatScript(`import { LIMITS, SITE } from './limits.js'`, 'LIMITS.rig + SITE.limits.rig');
assertEqual(await runProject({ 'limits.js': `export const LIMITS = ${proxy}, SITE = { limits: ${proxy} };`, 'main.js': imported }), [170, 170]);
assertMatches(await findProjectError({ 'main.js': formatScript(`const LIMITS = ${proxy}`, 'LIMITS.rig') }), /LIMITS is a Proxy/);

const strict = `new Proxy({ oven: 250 }, { get(limits, name) { if (typeof name === 'string' && !(name in limits)) throw new Error(name); return limits[name]; } })`;
assertEqual(await runProject({ 'main.js': formatScript(`const LIMITS = ${strict}`, 'LIMITS.oven') }), [250, 250]);

const filling = 'new Proxy({}, { get: (table, name) => (table[name] ??= 0) })';
assertMatches(await findProjectError({ 'main.js': formatScript(`const COUNTS = ${filling}`, 'Object.keys(COUNTS)') }), /COUNTS is a Proxy/);
const inspected = `const COUNTS = ${filling}; try { defineGroup('g', { createBriefcase: () => COUNTS.oven }); } catch {} throw new Error('has probe: ' + Object.hasOwn(COUNTS, '__postriderProbe'));`;
assertEqual(await findProjectError({ 'main.js': inspected }), 'has probe: false');

const storing = `export const LIMITS = new Proxy({ oven: 250 }, { get: (limits, name) => (limits[name] ??= 85) });`;
const storingUser = formatScript(`import { LIMITS } from './limits.js'`, 'LIMITS.oven');
assertEqual(await runProject({ 'limits.js': storing, 'main.js': storingUser }), [250, 250]);
