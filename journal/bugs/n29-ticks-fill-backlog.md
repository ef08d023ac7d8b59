# Ticks filled the backlog behind a subscription

- **Found by:** a tester (a model).
- **How it showed:** A mailbox with a repeating timer refused all sends, although its subscriber had acknowledged everything.
- **Cause:** Readers never receive ticks, so they could not acknowledge them.
- **Fix:** From format 3, the slowest subscriptions skip the events before their next message.
- **Test:** `RepeatedRunTest.subscriptionRetainsNoTicks`.
