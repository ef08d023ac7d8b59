import { assertEqual, assertThrows, readRecorded, recorder } from './support/assertions.js';

setMailboxTemplate('templated/*', { groups: recorder, site: 'sender' });
setMailboxTemplate('templated/fixed-*', { site: 'site-0' });
assertEqual(listMailboxTemplates(), [
  { glob: 'templated/fixed-*', site: 'site-0', groups: [] },
  { glob: 'templated/*', site: 'sender', groups: ['recorder'] },
]);

const sender = openSender('probe', { site: 'site-2' });
sender.send('templated/a', 1);
sender.send('templated/fixed-1', 2);
sender.close();
assertEqual(readRecorded('templated/a').length, 1);
assertEqual([describeMailbox('templated/a').site, describeMailbox('templated/fixed-1').site], ['site-2', 'site-0']);

assertThrows(() => setMailboxTemplate('templated/*', { site: 'sender', machine: 'machine-0' }), 'INVALID_ARGUMENT', /excludes/);
removeMailboxTemplate('templated/*');
assertThrows(() => sendMessage('templated/b', 1), 'MAILBOX_NOT_FOUND');
