import { assertEqual, assertThrows } from './support.js';

const group = defineGroup('g', {
  createBriefcase: () => [unescape(encodeURIComponent('°C')).length, escape('°')],
  onMessage({ body }, ctx) {
    ctx.briefcase.push(/T=(\d+)/.test(body) && RegExp.$1);
  },
});
const mailbox = createTestMailbox('m', { groups: group });
assertEqual(mailbox.getBriefcase('g'), [3, '%B0']);
assertThrows(() => mailbox.send('T=120'), 'GROUP_SUSPENDED', /handlers cannot read RegExp.\$1/);
