// Constructs the JavaScript values that the host cannot construct through the polyglot API.
({
  createFunction: (name, implementation) =>
    Object.defineProperty(Function.prototype.bind.call(implementation), 'name', { value: name }),

  createObject: (keys = [], values = []) => Object.fromEntries(keys.map((key, index) => [key, values[index]])),

  createError(message, members) {
    const error = Object.assign(new Error(message), members);
    error.stack = error.stack.replace(/\n    at .*<postrider>.*/g, '');
    return error;
  },

  *listPropertyNames(value) {
    for (let object = Object(value); object !== null && object !== Object.prototype; object = Object.getPrototypeOf(object)) {
      yield* Object.getOwnPropertyNames(object).filter((name) => /^[A-Za-z_$][\w$]*$/.test(name));
    }
  },

  // The origin is not enumerable, so params that hold a group stay equal when its lines shift.
  createGroup: (name, source, handlerMask, origin) =>
    Object.freeze(Object.defineProperty({ name, source, handlerMask }, 'origin', { value: origin })),

  // The host recognizes each array by identity, and so reads a group's text once.
  textsByGroup: new WeakMap(),

  checkParams(params) {
    if (__postriderReferences.containsReadTraps(params)) {
      const message = 'params contain a Proxy, whose traps cannot be shipped; import it from a module instead';
      throw this.createError(message, { code: 'INVALID_ARGUMENT', retryable: false, outcome: 'notApplied' });
    }
  },

  // Replaces the source text of each group by an index, so that it is not encoded once per mailbox.
  extractSources(groups, options) {
    this.checkParams([groups, options]);
    const sources = [];
    const { textsByGroup } = this;
    function replaceSources(entry, depth) {
      if (Array.isArray(entry) && depth < 2) return entry.map((element) => replaceSources(element, depth + 1));
      if (entry?.group !== undefined && depth < 2) return { ...entry, group: replaceSources(entry.group, 2) };
      if (typeof entry?.source !== 'string') return entry;
      const origin = String(entry.origin ?? '');
      let texts = textsByGroup.get(entry);
      if (texts?.[0] !== entry.source || texts[1] !== origin) {
        texts = [entry.source, origin];
        textsByGroup.set(entry, texts);
      }
      return { ...entry, source: String(sources.push(texts) - 1) };
    }
    return { entries: replaceSources(groups, 0), sources };
  },

  defineHiddenMember(object, name, value) {
    if (!Object.hasOwn(object, name)) Object.defineProperty(object, name, { value });
  },
});
