# Handlers ignored Unicode and locale arguments

Found by two testers (models). `normalize` returned its input, `localeCompare` and `toLocaleTimeString` ignored their arguments, and `\p{L}` was a syntax error, also in code stored by 0.4.0.

**Cause.** Javet's V8 is built without ICU. Maven could not resolve its `i18n` build, `javet-v8-linux-x86_64-i18n:6.0.5`.

**Fix.** The binding replaces these functions by calls of the JDK and of the ICU4J that scripts use, and throws for an option that it does not implement. `\p{...}` is expanded to ranges
in literals and in the `RegExp` constructor. A group from storage format 1 gets the results of that release's engine, which ignored the arguments.
A controller does not record its format, so it gets the standard results. The first call for each locale is not timed, because it loads classes.

**Still different.** With the flags `iu`, letters above U+FFFF and the signs U+212A, U+2126 and U+1E9E do not match their other case. Expanding those needs a parser of
patterns, which was not built. `Date.parse` accepts more nonstandard text than in 0.4.0.

**Cost.** Sorting 5,000 strings with `localeCompare` took 272 ms instead of 3, and a million calls of `toUpperCase` 55 ms instead of 41 (one run on a busy host).
The `source` of a pattern shows the expanded ranges.

**Test.** `definitions/unicode.js` in `HandlerModulesTest` compares handlers with the script. `UnicodeTest` has format 1, and the expected failure for `iu`.
