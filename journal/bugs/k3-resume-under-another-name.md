# K3: `send --resume` skipped lines that were never saved

- **Found by:** an earlier check by a model.
- **Symptom:** Under a device's sender name, 4 of 10 lines were skipped, with exit status 0.
- **Cause:** The command compared only the number of messages.
- **Fix:** Each channel keeps the sum of the hashes of its messages, and passes it to the next instance. The command hashes the lines that
  it skips, and fails if the sums differ. Messages from before format 3 have no hash and are skipped as before.
- **Test:** `MailboxCommandsTest.sendRefusesToResumeTheMessagesOfAnotherInput`.
- **Cost:** Each replica computes a CRC-32C of every appended body, and the command parses the skipped lines. Neither was measured.
- **Not built:** Comparing the channel's owner would miss a second input under the same token.
