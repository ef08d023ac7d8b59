# N142: A proxy that answers only some unknown keys is copied without its traps

Found by a tester (a model), also in 0.5.0. If a `get` trap falls back from `'oven/7'` to `'oven'`, a handler silently reads `undefined` for the first key. Case-insensitive keys, computed members and `has` traps are lost too.

**Cause.** `defineGroup` copies imported data, and recognizes a proxy only by its answer to two unknown keys. No finite set of keys finds every such trap.

**Failed attempt.** GraalJS names the type of a proxy, so the module of each one was shipped, which gave the right value. That also changed the code of groups whose proxy only validates writes and whose copy was right:
on a real cluster, a script that ran again was refused with `is attached ... with other code`. It does not help a script's own proxy either, which cannot be shipped; `proxies.js` has one that works and would have to be refused.

**Fix.** The console records the handler of each proxy, so nothing is probed. A proxy with a trap for reading is shipped with its module, or refused if it is the script's own or in params.
One that only checks writes is still copied, and keeps its code. A group whose imported proxy only refuses unknown keys gets other code, and needs `replaceGroup`.

**Test.** `HandlerModulesTest.proxyThatAnswersSomeUnknownKeysIsShippedOrRefused`, and `definitions/proxies.js`.
