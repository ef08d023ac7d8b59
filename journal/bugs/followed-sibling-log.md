# The agent sent another device's log

- **Found by:** a tester (a model), on real processes.
- **How it showed:** `rig1.log` was truncated. `rig1-2.log` started with the same lines, and its further lines reached the mailbox of `rig1.log`.
- **Cause:** After a truncation, any file whose name started with `rig1` and whose content started with the sent lines counted as the copy.
- **Fix:** A name that only adds a number of up to five digits before the extension is another device's. A date has more. Other names, such as `rig1-left.log`, still count as a copy if their content matches.
- **Test:** `FileFollowerTest.logOfAnotherDeviceWithTheSameStartIsNoCopy`.
