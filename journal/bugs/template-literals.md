# `defineGroup` reported a syntax error for a template literal

Found by a developer (a model) while writing another test. ``(unit) => `${names.map((name) => name + unit)}` `` was refused in any definition that needs a bundle.

**Cause.** The parser starts a template literal after its backtick, so the bundle inserted its code inside the literal. The same offset cut the backtick from a module's statement or default export, and misplaced the calls of `LineTracer`.

**Fix.** `ParsedSource.getStartOffset` corrects the offset.

**Test.** `definitions/template-literals.js` in `HandlerModulesTest`.
