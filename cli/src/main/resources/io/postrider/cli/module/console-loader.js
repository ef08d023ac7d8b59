// The JavaScript side of ModuleLoader.java.
({
  /** @param {Function} register @param {Function} track */
  install: (register, track) =>
    Object.defineProperties(globalThis, {
      __postriderRegister: { value: register },
      __postriderTrack: { value: track },
      global: { value: globalThis, writable: true, configurable: true },
    }),

  createModule: () => ({ exports: {} }),

  /** @param {Function} factory @param {{exports: unknown}} module @param {(specifier: string) => any} findModule */
  evaluateModule(factory, module, findModule) {
    const require = (specifier) => {
      const required = findModule(String(specifier));
      if (typeof required === 'string') throw Object.assign(new Error(required), { code: 'MODULE_NOT_FOUND' });
      return required.exports;
    };
    factory.call(module.exports, module, module.exports, require);
  },

  /** @param {{exports: unknown}} module */
  listExportNames: (module) => [...new Set(['default', ...Object.keys(module.exports ?? {})])],
});
