# Five ordinary uses of modules failed

| Case | Found by | Cause | Fix | Script in `HandlerModulesTest` |
|---|---|---|---|---|
| `defineGroup` refused an imported instance with a field such as `check = () => this.max`. It had worked in 0.5.0. | A developer (a model), while writing another test | The comparison of function names, which is new. The bundle wraps that initializer, so its function has no name. | A shipped function may lack its name. Its text and line are still compared. | `field-functions.js` |
| After an `import()` of a module that threw, every `defineGroup` with an import failed with a `ReferenceError`. Also in 0.5.0. | A tester (a model) | Listing the exports of all loaded modules read an uninitialized one. | Such a module has no exports. | `failed-import.js` |
| A group that used a subclass of `ArrayBuffer` could not run. Also in 0.5.0. | A tester (a model) | The state guard took the subclass's prototype for a buffer. | It skips prototypes, and a view no longer embeds such a buffer, which would lose its class. | `buffer-subclasses.js` |
| `z.string().email()` of zod 4 failed each run. Also in 0.5.0. | A developer (a model), with the real package | Zod assigns `lastIndex`, and a module's pattern without the flag `g` or `y` was frozen. | If the code assigns any `lastIndex`, that of each pattern is restored after a run. | `pattern-indexes.js` |
| A `Proxy` with default values gave `undefined` in handlers. Also in 0.5.0. | A developer (a model), in the comparison below | It looked like data, so it was copied without its traps. | If it answers an unknown key, its module is shipped; in a script it is refused. Refusing every proxy would have refused those that only validate. | `proxies.js` |

The guard's text is part of a group's code. Editing it would make every script that runs again after the upgrade conflict with its own groups, so the worker corrects the text when it evaluates it (`guard-patches.js`).

After the first case, 45 idioms, such as mixins, closures in loops and private fields, were compared with Node.js and 0.5.0, each in a module, a package and a script. No other one was newly refused.

**Cost.** Code that assigns `lastIndex` checks each of its patterns after each run, and has its briefcase encoded after each run if it uses a package. Not measured.

**Still different.** [The `name` of a field's arrow function](field-function-name.md), and [a proxy that answers only some unknown keys](partial-proxy.md).

**A regression.** A tester (a model) found that importing a module read `Symbol.toStringTag` of its objects, which a proxy that stores its answers then kept, so `defineGroup` refused it. `load-snapshot.js` now reads the descriptor (`proxies.js`).
