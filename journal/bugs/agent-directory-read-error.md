# One read error of a directory ended the agent

- **Found by:** a reviewer (a model), in the code.
- **How it showed:** It was not run.
- **Cause:** Iterating a `DirectoryStream` throws the unchecked `DirectoryIteratorException`, and the follower caught only `IOException`.
- **Fix:** `DirectoryScan` unwraps it, so the follower logs it and retries. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** None: it needs a failing disk or a network file system.
