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

**Limit.** A library's mutable object, or one inside an instance of a library class, has no path (K18).

**Test.** `JavaJarTest.inheritedAndLibraryConstantsKeepTheirIdentity`. It failed without the fix, and passes with it,
as does the tester's script.
