# An assignment cannot shadow a property of a frozen prototype

Open. Found by a tester (a model), also in 0.5.0. `rows.keys = [...]`, `date.toJSON = f` and `Object.create(DEFAULTS).max = 2` throw a `TypeError` that names the property, and work in Node.js. Nothing is lost or answered wrongly.

**Cause.** Built-in objects and constants are frozen, and JavaScript refuses to assign a property that is inherited and read-only. Only `Object.prototype`, errors and the methods of shipped classes have accessors that allow it.

**Failed attempt.** The prototypes of arrays, collections, dates, patterns, functions and typed arrays got such accessors. The assignments then worked, also in paged briefcases. But a briefcase stores a built-in function by its name and its rank
among those of that name, and the accessors changed the ranks: after an upgrade from 0.5.0, three of six stored functions were no longer identical to the originals. A wrong value is worse than this error, so it was undone.
Keeping the ranks seems possible, but the state guard of attached code also finds built-in functions through their descriptors, and every call of these methods would pass a getter.

A constant cannot have accessors, because the encoders read its data properties. Plain JavaScript throws too if `DEFAULTS` is frozen, as the manual says it is.

**Test.** `SandboxTest.assignmentMayShadowAMethodOfABuiltInPrototype`, an expected failure.
