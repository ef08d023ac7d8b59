// The first part of every bundle: evaluates its modules, of which the last holds the definition. Bundle.java, EsModule.java
// and StateTracker.java generate the calls of `runtime`.
/** @param {(...globals: object[]) => [string, string, boolean, Function][]} createFactories */
(createFactories) => {
  const bundle = { scopes: [], context: null, failure: null };
  const log = (...values) => (typeof bundle.context?.log === 'function' ? bundle.context.log(...values) : undefined);
  const console = Object.freeze({ log, info: log, debug: log, warn: log, error: log });
  const defineGetters = (object, getters) => {
    for (const name of Object.keys(getters).sort()) Object.defineProperty(object, name, { get: getters[name], enumerable: true });
  };
  const requireMissing = (name) => {
    throw new Error(`module '${name}' is not available in handlers`);
  };

  // The global object is frozen, and some packages add a property to it while they load.
  const global = Object.create(globalThis);
  // Synchronous code may still ask whether a value is a promise.
  function refusePromise() {
    throw new TypeError('handlers are synchronous and cannot create a Promise');
  }
  Object.freeze(Object.freeze(refusePromise).prototype);
  const modules = createFactories(console, global, global, refusePromise).map(([fileName, format, isPackage, factory]) => {
    const module = { fileName, format, isPackage, factory, namespace: { __proto__: null }, variables: {}, commonJs: { exports: {} } };
    module.runtime = {
      isLoading: true,
      variables: module.variables,
      privateKey: Symbol.for('postrider.private'),
      evaluate: (index) => evaluateModule(modules[index]),
      link: (index) => modules[index].namespace,
      require(index) {
        const { format, namespace, commonJs } = evaluateModule(modules[index]);
        return format === 'ES' ? namespace : commonJs.exports;
      },
      export(exports, variables) {
        defineGetters(module.namespace, exports);
        defineGetters(module.variables, variables);
      },
      track: (getters, setters = {}) => bundle.scopes.push({ module, getters, setters }),
      retain(values) {
        if (module.runtime.isLoading) module.runtime.track({ 'a bound value': () => values });
        return values;
      },
      refuseAsync() {
        bundle.failure = new TypeError(`${fileName} started asynchronous code; handlers must be synchronous`);
        throw bundle.failure;
      },
    };
    return module;
  });

  function evaluateModule(module) {
    const { factory, commonJs } = module;
    module.factory = null;
    try {
      if (module.format === 'ES') factory?.(module.runtime);
      else if (factory !== null) {
        factory.call(commonJs.exports, module.runtime, commonJs, commonJs.exports, requireMissing);
        const { exports } = commonJs;
        const names = module.format === 'JSON' ? [] : Object.keys(exports ?? {});
        module.runtime.export({ ...Object.fromEntries(names.map((name) => [name, () => exports[name]])), default: () => exports }, {});
      }
    } catch (error) {
      module.error = error;
    }
    if ('error' in module) throw module.error;
    return module;
  }

  const definition = evaluateModule(modules.at(-1)).namespace.default;
  // A function may require a module later, when its state could no longer be recorded. It then gets the same error.
  for (const module of modules) {
    try {
      evaluateModule(module);
    } catch {}
  }
  for (const module of modules) module.runtime.isLoading = false;
  if (bundle.failure !== null) throw bundle.failure;
  return Object.assign(bundle, { modules, definition, console, global });
}
