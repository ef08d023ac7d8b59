# N272: A module's TextDecoder passed bytes to another group

Found by a tester (a model) in 0.7.0. With `{stream: true}`, half a character of one mailbox reached the text of another.

**Cause.** The decoder's private fields belong to no shipped class, so the state guard did not see them.

**Fix.** Decoders that a run has used for a stream are reset at its end. If that would drop bytes of a module's decoder, the run fails, also in a package.

**Test.** `definitions/module-decoders.js`. **Cost.** One check of an empty map per run.
