'use strict';
// Removes every global that is not in globalNames, then freezes all objects that a handler can reach.
((globalNames) => {
  const global = globalThis;
  for (const name of Object.getOwnPropertyNames(global)) {
    if (!globalNames.includes(name)) delete global[name];
  }
  delete Array.fromAsync; // Its promise jobs would run after the handler.
  delete RegExp.prototype.compile; // It changes a frozen RegExp.

  // An assignment fails if it would shadow a read-only inherited property. An accessor lets it succeed.
  function allowShadowing(prototype, keys) {
    for (const key of keys) {
      const descriptor = Object.getOwnPropertyDescriptor(prototype, key);
      if (!descriptor?.writable) continue;
      const value = descriptor.value;
      pending.push(value);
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

  // The prototypes of these values are not reachable from the global object.
  const pending = [
    global,
    function* () {},
    [].values(),
    ''[Symbol.iterator](),
    new Map().values(),
    new Set().values(),
    ''.matchAll(/./g),
    [].values().drop(0),
    Iterator.from({ next() {} }),
  ];
  allowShadowing(Object.prototype, Object.getOwnPropertyNames(Object.prototype));
  allowShadowing(Function.prototype, ['constructor', 'toString']);
  allowShadowing(Array.prototype, ['toString']);
  for (const name of globalNames.filter((globalName) => globalName.endsWith('Error'))) {
    allowShadowing(global[name].prototype, ['constructor', 'name', 'message', 'toString']);
  }

  const visited = new Set();
  while (pending.length > 0) {
    const object = pending.pop();
    if (Object(object) !== object || visited.has(object)) continue;
    visited.add(object);
    Object.freeze(object);
    pending.push(Object.getPrototypeOf(object));
    for (const key of Reflect.ownKeys(object)) {
      const descriptor = Object.getOwnPropertyDescriptor(object, key);
      pending.push(descriptor.value, descriptor.get, descriptor.set);
    }
  }
});
