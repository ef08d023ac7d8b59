'use strict';
// Prototypes for frozen instances of the classes whose content Object.freeze does not protect.
(() => {
  function createGuard(type, mutatorNames) {
    const guard = Object.create(type.prototype);
    for (const name of mutatorNames) {
      const value = Object.freeze(() => {
        throw new TypeError(`cannot call ${name} on a frozen ${type.name}: params and constants are read-only`);
      });
      Object.defineProperty(guard, name, { value });
    }
    return Object.freeze(guard);
  }

  return {
    Map: createGuard(Map, ['set', 'delete', 'clear']),
    Set: createGuard(Set, ['add', 'delete', 'clear']),
    Date: createGuard(Date, Object.getOwnPropertyNames(Date.prototype).filter((name) => name.startsWith('set'))),
  };
})();
