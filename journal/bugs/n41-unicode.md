# Handlers ignored Unicode and locale arguments

Found by two testers (models). `normalize` returned its input, `localeCompare` and `toLocaleTimeString` ignored their arguments, and `\p{L}` was a syntax error, also in code stored by 0.4.0.

**Cause.** Javet's V8 is built without ICU. Maven could not resolve its `i18n` build, `javet-v8-linux-x86_64-i18n:6.0.5`.

**Fix.** The binding replaces these functions by calls of the JDK and of the ICU4J that scripts use. `\p{...}` is expanded to ranges
in literals and in the `RegExp` constructor. A group from storage format 1 gets the results of that release's engine, which ignored the arguments.
A controller does not record its format, so it gets the standard results. The first call for each locale is not timed, because it loads classes.

**Case folding.** With the flags `iu`, letters above U+FFFF and signs such as U+212A did not match their other case. `CaseFolding` now adds the other cases to each letter and range, and `source` hides them.
Each of the 2,981 cased characters then matched the same characters as in Node.js. `definitions/case-folding.js` compares classes and escapes with the script's engine.

A tester (a model) found that `/[^a-z]/iu` matched ASCII letters in text with a character above U+00FF, also in 0.5.0. A class now gets the other ASCII case too, and the test also matches within such a text.

`CaseFolding` also handles `\P{...}`, set operations and modifiers. No pattern can express the folding of a backreference, so a pattern with one, or with `\w`, `\b` or `\q`, matches a copy of the text in which the characters
that V8 folds incorrectly are replaced (`folded-matching.js`). With a modifier that copy would be wrong, and the match throws. A first version threw for each such text, which failed matches that had been right.
GraalJS misses `\b` before a letter above U+FFFF, where Node.js agrees with handlers, so the test omits that case. A tester (a model) found `iu` literals in a loop ten times slower, because the analysis was cached by object and each evaluation creates one. It is now cached by source; a test would be timed.
Another found that a table of more than 64 patterns emptied that cache in each pass: 11.2 s instead of 1.2 for 60,000 lines and 100 patterns. It now holds 1 MiB of sources, and only the retained texts are limited to 64; the script took 1.7 s.

**Strings in sets.** U+212A inside `\q{...}` did not match its letter. Adding each string's folded spelling failed a comparison with GraalJS, which showed a wider fault: V8 folds such a string by setting the bit 0x20 of every character,
so `\q{_}` matched U+007F and `\q{ß}` matched `ÿ`. A single character now moves into a class, and a longer string gets a spelling that this bit does not harm. If there is none, the pattern is refused
(`UnicodeTest.stringOfASetThatV8CannotFoldFailsTheRun`); it had never matched that string.

**Still different.** `Date.parse` accepts more nonstandard text than in 0.4.0.

**Cost.** A million calls of `toUpperCase` took 55 ms instead of 41 (one run on a busy host).
The `source` of a pattern shows the expanded ranges and the rewritten `\q{...}`.

**Test.** `definitions/unicode.js` in `HandlerModulesTest` compares handlers with the script. `UnicodeTest` has format 1, a backreference and the refusal.

**Regressions.** A tester (a model) found that the first fix suspended groups of 0.5.0. It threw for most options, such as `useGrouping`, and it called the host for each comparison,
so a sort of 30,000 names timed out. The standard options are now translated to ICU skeletons, which `definitions/unicode.js` checks. English ASCII text is compared in JavaScript, other text by cached
sort keys, and V8 converts the case of the characters that it maps correctly. An attach and two runs on a busy host, measured once:

| Each run | 0.5.0 | Now |
|---|---|---|
| Sorts 30,000 ASCII names | 743 ms | 662 ms |
| Sorts 30,000 German names with `numeric` | 202 ms, in the wrong order | 1,464 ms |
| Formats 30,000 numbers | 156 ms | 1,225 ms |
| Converts 400,000 strings with a Greek letter to lower case | 779 ms | 730 ms |

So a run with very many such calls may still need a higher `timeoutMs` after the upgrade. Groups of format 1 still call the host for each comparison.
