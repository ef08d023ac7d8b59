// Records the target and the arguments of each bound function, which comparison.js could not read otherwise.
(() => {
  const { bind: nativeBind } = Function.prototype;
  const bindings = new WeakMap();
  const { bind } = {
    bind(receiver, ...values) {
      const bound = Reflect.apply(nativeBind, this, [receiver, ...values]);
      bindings.set(bound, [this, ...values]);
      return bound;
    },
  };
  Function.prototype.bind = Object.defineProperty(bind, Symbol.for('postrider.bindings'), { value: bindings });
})();
