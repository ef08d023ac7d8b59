# A module's local date had two values in one run

Found by a tester (a model). With `TZ=Europe/Berlin`, an imported `Date.parse('2027-01-09T08:00:00')` differed by an hour from the one that its module's functions saw in a handler.

**Cause.** `defineGroup` checked a module by evaluating it again in the script's time zone, but workers use UTC.

**Fix.** Outside UTC, it also evaluates a bundle that mentions `Date` in a UTC context, and refuses it if an export or top-level variable differs. Running scripts in UTC
would have changed their other results. A date that only a closure or a package's unexported variable holds is not compared, and is read as UTC.

**Cost.** One more context and evaluation per such definition.

**Test.** `HandlerModulesTest.moduleConstantMustNotDependOnTheTimeZone`.
