# N14: A later device instance did not fence an operator

- **Found by:** a tester (a model).
- **Symptom:** The mailbox had the readings 1, 2, 3, 1, 2, 3, 4, 5, 6.
- **Cause:** An owner of higher rank took a sender name whatever its generation, because a device can claim any generation.
- **Fix:** Generations order the instances of all owners. If a device holds the higher one, the leader asks the directory whether it was
  allocated (`GenerationVerifier`), and logs the answer. Only a forged generation is overridden. Earlier log entries keep the old rule.
- **Test:** `SenderNameTest` and `DeviceTokenTest.earlierInstanceOfHigherRankCannotTakeTheNameBack`. Three tests of `ChannelApplierTest`
  relied on the old rule, and now name their generations as forged.
- **Cost:** Such a contested open needs the directory.
