# N218: a handler's sends to a template's match became dead letters while its site restarted

- **Found by:** a tester (a model), on node processes.
- **Symptom:** The first 7 to 9 of 41 sends were dead letters with the retryable `NO_LIVE_NODE`, so the new mailbox started after a gap.
- **Cause:** `RouteSender` listed the codes that it retries, and templates had added another to the results of an opening.
- **Fix:** `ErrorCode.isTransient` decides: every retryable code but `MAILBOX_DELETING`. `Locator` and `CreationDispatcher` repeat only requests without an answer, and pass each other code to a
  caller that retries it or reports it, so they need no list of their own.
- **Test:** `TemplateOutageTest`.
- **Cost:** Such sends wait in the outbox for as long as the site is down, like those to an existing mailbox there.
