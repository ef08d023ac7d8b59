# `defineGroup` shipped other constants than the script had

Found by a tester (a model). An arrow function lost its name, a static instance that was a `Map` key was copied, and a non-enumerable property was dropped.

**Cause.** The printer and the check of its result both saw only enumerable string keys, and neither saw identity.

**Fix.** The printer keeps function names, all data properties, well-known symbols and shared buffers. The check now covers literals too, and compares all keys,
identity and methods that the script has replaced. If it fails, a second attempt reads the members of classes from their class. That cannot be the first attempt,
because `static initial = IDLE` would make `IDLE` depend on its own class. A definition that needs both forms is refused, with the path.

**Cost.** A definition with such a constant has a new source text. Of 13 npm packages, the stricter check accepts 12. Like 0.5.0, it refuses `lodash-es` after the script has called `get`.

**Test.** `definitions/constants.js` in `HandlerModulesTest`.
