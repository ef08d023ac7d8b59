import { assertEqual, assertThrows } from './support.js';

const source = `public class Unreadable implements io.postrider.protocol.handler.HandlerGroup<Long> {
  public Long createBriefcase(Object params) { return 7L; }
  public Long readBriefcase(io.postrider.protocol.value.ValueReader reader) { throw new IllegalStateException("unreadable"); } }`;
const mailbox = createTestMailbox('m', { groups: { name: 'g', className: 'Unreadable', source }, onError: 'deadLetter' });
assertThrows(() => mailbox.send(0), 'GROUP_SUSPENDED', /unreadable/);
assertEqual(mailbox.takeEffects(), []);
