import { assertThrows, recorder } from './support.js';

const mailbox = createTestMailbox('m', { groups: recorder, params: { steps: new Set(['heat', 'cool']) } });
assertThrows(() => mailbox.attachGroup(recorder, { params: { steps: new Set(['cool', 'heat']) } }), 'GROUP_CONFLICT');

const createLimits = (/** @type {string[]} */ names) => ({ params: [new Map(names.map((name) => [name, { max: 85 }]))] });
const other = createTestMailbox('other', { groups: recorder, ...createLimits(['heat', 'cool']) });
other.attachGroup(recorder, createLimits(['heat', 'cool']));
assertThrows(() => other.attachGroup(recorder, createLimits(['cool', 'heat'])), 'GROUP_CONFLICT');
