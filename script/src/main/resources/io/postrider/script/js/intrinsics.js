'use strict';
// Prepares the built-in objects for freezing, and returns those that no property of the global object leads to.
(() => {
  delete Array.fromAsync; // Its promise jobs would run after the handler.
  delete RegExp.prototype.compile; // It changes a frozen RegExp.

  const roots = [
    function* () {},
    [].values(),
    ''[Symbol.iterator](),
    new Map().values(),
    new Set().values(),
    [].values().drop(0),
    Iterator.from({ next() {} }),
  ];

  // An assignment fails if it would shadow a read-only inherited property. An accessor lets it succeed.
  function allowShadowing(prototype, keys) {
    for (const key of keys) {
      const descriptor = Object.getOwnPropertyDescriptor(prototype, key);
      if (!descriptor?.writable) continue;
      const value = descriptor.value;
      roots[roots.length] = value;
      Object.defineProperty(prototype, key, {
        get() {
          return value;
        },
        set(newValue) {
          Object.defineProperty(this, key, { value: newValue, writable: true, enumerable: true, configurable: true });
        },
      });
    }
  }

  allowShadowing(Object.prototype, Object.getOwnPropertyNames(Object.prototype));
  allowShadowing(Function.prototype, ['constructor', 'toString']);
  allowShadowing(Array.prototype, ['toString']);
  for (const type of [Error, AggregateError, EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError]) {
    allowShadowing(type.prototype, ['constructor', 'name', 'message', 'toString']);
  }
  return roots;
})();
