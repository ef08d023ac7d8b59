# Built-in functions differed from the standard in handlers

Found by a tester (a model), also in 0.5.0.

| Case | Cause | Fix | Test in `definitions/` |
|---|---|---|---|
| `RegExp.$1` was undefined | The getters were deleted, because they hold another group's last match | They throw | `legacy-globals.js` |
| uuid and crypto-js failed | `escape` and `unescape` were deleted | They stay | `legacy-globals.js` |
| `structuredClone` refused instances, split views of one buffer and dropped named properties | It was the message codec | `clone.js` copies directly | `clones.js` |
| `createBriefcase` could not return a constant with an instance | The same | Its copy keeps classes, functions and patterns | `clones.js` |
| An error from params was stored as `{}`, and became the error of the next params | A constant's content had only enumerable properties | It has all but `stack`; the earlier form still matches | `error-params.js` |
| An imported controller in `ctx.createMailbox` had the free variable `__pr` | Its text had a bundle's instrumentation | The printer removes that | `imported-functions.js` |

Keeping the last match for each run was rejected, because the binding's own patterns would overwrite it. A tester (a model) found that the first copy of an instance dropped hidden, symbol-keyed and `WeakMap` members; such an instance is now refused.
The clone of a view now has its whole buffer, as the standard says, so a briefcase that stores such clones grows. `structuredClone` still throws for a regular expression.
A constant that is returned as the whole briefcase is still copied with all its members: nothing says which of them runs will change.
