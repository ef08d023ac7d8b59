# N87: inherited and imported Java constants lost their identity

A tester (a model) found that `curve == UNCALIBRATED` became false at a move if the constant came from an interface or another
package, and that a change to a constant of an interface went unnoticed.

**Cause.** The search for constants followed only member references, whose owner is the inheriting class. Libraries had no
constants at all.

**Fix.** The search follows interfaces, after the other classes so that stored paths stay valid. Each static initializer of a
library registers its fields (`LibraryConstants`), and reading such a path initializes the class.

**Rejected.** Initializing all library classes in advance, which would run initializers that the program never uses.

**Failed attempt.** The first fix also gave paths to mutable objects. A second tester (a model) showed that mailboxes which had stored
a library's map of defaults then shared their counts.

**Fields and strings.** A read-only collection in a final field of a library's enum, record or other instance now has a path too. A string that is identical to a constant of a library
gets a hint and is interned when it is read, because a library's `==` is not rewritten. That costs a hash lookup for each stored string if the jar has such constants, which was not measured.

**Limit.** A library's mutable object has no path, and is stored as a copy. A key of a map, and a string that is no compile-time constant, are not interned.

**Test.** `JavaJarTest.inheritedAndLibraryConstantsKeepTheirIdentity`. It failed without the fix, and passes with it,
as does the tester's script. The three tests named `...OfALibrary...KeepsItsIdentity` cover fields and strings.
