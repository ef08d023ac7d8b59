# The console shipped another variable than the handler used

Found by a tester (a model). A handler got the built-in `parseFloat` instead of an earlier input's, a global instead of a parameter with its name, and the initial value of a private static field.

**Cause.** Built-in names were resolved first. A name in an input that the parser refuses, or in `eval` code, counted as global. Inputs lacked the method through which private fields are compared.

**Fix.** A redefined built-in is shipped. A console variable is read only for a reference that the parser has resolved in a console input, and inputs get that method.

**Cost.** A handler in an input that is not valid in strict mode can no longer use console variables.

**Test.** `ClusterModulesTest.consoleShipsTheVariablesThatAHandlerSeesOrRefusesIt`, which fails without the fix.
