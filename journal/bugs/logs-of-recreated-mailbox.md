# `logs` omitted the first lines of a recreated mailbox

- **Found by:** a tester (a model).
- **Symptom:** A paused `logs rig/1` printed 1 of 11 lines of the mailbox's successor, and counted none as missed.
- **Cause:** It read by name, after the last line id of the deleted mailbox.
- **Fix:** It passes the mailbox id, and so fails as if it had seen the deletion. Each `readLog` call also stays with the mailbox that first answered it.
- **Test:** `MailboxCommandsTest.logsFailsIfItsMailboxWasRecreatedWhileItsOutputWasBlocked`.
