# N80: A late open recreated a deleted subscription

- **Found by:** a tester (a model).
- **Symptom:** The subscription existed after its confirmed delete, and retained the backlog.
- **Cause:** That of [N4](n4-repeated-subscription-delete.md).
- **Fix:** That of N4.
- **Test:** `RepeatedRequestTest.lateCopiesWithASessionIdChangeNoSubscription`.
