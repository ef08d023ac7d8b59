# N77: concurrent Java runs overwrote a static buffer

A tester (a model) found false and missed violations in a handler that sorts its samples in a `static transient` array.

**Cause.** All threads of a worker shared one class loader for each code.

**Fix.** Each thread has its own loader. They share only the files and the instrumented bytecode (`HandlerJar`).

**Cost.** Each thread initializes, compiles and retains the classes. The sample runs before a move warm the JDK and the runtime,
but no longer the classes that handle the messages.

**Test.** `JavaIsolationTest.threadsDoNotShareAStaticBuffer`. It failed without the fix, as did the reproduction on node
processes; both pass with it.
