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

  // Object.freeze does not cover the content of a Map, Set or Date, so their mutators check for it.
  const { isExtensible } = Object;
  function throwReadOnly(name, type) {
    throw new TypeError(`cannot call ${name} on a frozen ${type.name}: params and constants are read-only`);
  }
  function guardMutators(type, names) {
    for (const name of names) {
      const mutator = type.prototype[name];
      type.prototype[name] = {
        [name](...values) {
          return isExtensible(this) ? mutator.apply(this, values) : throwReadOnly(name, type);
        },
      }[name];
    }
  }
  guardMutators(Map, ['delete', 'clear']);
  guardMutators(Set, ['delete', 'clear']);
  guardMutators(
    Date,
    Object.getOwnPropertyNames(Date.prototype).filter((name) => name.startsWith('set')),
  );
  // The two frequent mutators have call sites of their own, which stay monomorphic.
  const setEntry = Map.prototype.set;
  Map.prototype.set = function set(key, value) {
    return isExtensible(this) ? setEntry.call(this, key, value) : throwReadOnly('set', Map);
  };
  const addElement = Set.prototype.add;
  Set.prototype.add = function add(element) {
    return isExtensible(this) ? addElement.call(this, element) : throwReadOnly('add', Set);
  };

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
