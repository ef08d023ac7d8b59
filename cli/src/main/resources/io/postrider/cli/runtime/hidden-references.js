// Records what each bound function and proxy was created from, because no property leads there.
(() => {
  const { bind: nativeBind } = Function.prototype;
  const { revocable: nativeRevocable } = Proxy;
  const READ_TRAPS = ['get', 'has', 'ownKeys', 'getOwnPropertyDescriptor', 'getPrototypeOf'];
  /** @type {WeakMap<object, unknown[]>} */
  const bindings = new WeakMap();
  /** @type {WeakMap<object, [object, any]>} */
  const proxies = new WeakMap();
  let hasProxies = false;

  /** @template {object} T @param {T} proxy @param {object} target @param {object} handler */
  function recordProxy(proxy, target, handler) {
    hasProxies = true;
    proxies.set(proxy, [target, handler]);
    return proxy;
  }

  /** Returns whether `value` is a proxy from which a read can give what a copy would not. @param {any} value @returns {boolean} */
  function hasReadTraps(value) {
    const [target, handler] = proxies.get(value) ?? [];
    return handler !== undefined && (READ_TRAPS.some((name) => handler[name]) || hasReadTraps(target));
  }

  /** Returns whether `root` or one of its members has read traps. @param {unknown} root */
  function containsReadTraps(root) {
    const values = new Set(hasProxies ? [root] : []);
    for (const value of values) {
      if (hasReadTraps(value)) return true;
      if (typeof value !== 'object' || value === null || ArrayBuffer.isView(value)) continue;
      for (const member of value instanceof Map || value instanceof Set ? value : Object.values(value)) values.add(member);
    }
    return false;
  }

  const { bind, revocable } = {
    bind(...values) {
      const bound = Reflect.apply(nativeBind, this, values);
      bindings.set(bound, [this, ...values]);
      return bound;
    },
    revocable(target, handler) {
      const result = nativeRevocable(target, handler);
      recordProxy(result.proxy, target, handler);
      return result;
    },
  };
  Function.prototype.bind = bind;
  Proxy.revocable = revocable;
  globalThis.Proxy = new Proxy(Proxy, { construct: (type, [target, handler]) => recordProxy(new type(target, handler), target, handler) });
  Object.defineProperty(globalThis, '__postriderReferences', { value: { bindings, proxies, hasReadTraps, containsReadTraps } });
})();
