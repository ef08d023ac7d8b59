import { assertThrows, recorder } from './support.js';

const mailbox = createTestMailbox('m', { groups: recorder, params: { steps: new Set(['heat', 'cool']) } });
assertThrows(() => mailbox.attachGroup(recorder, { params: { steps: new Set(['cool', 'heat']) } }), 'GROUP_CONFLICT');
