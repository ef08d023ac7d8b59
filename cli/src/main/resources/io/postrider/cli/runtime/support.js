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

  defineHiddenMember(object, name, value) {
    if (!Object.hasOwn(object, name)) Object.defineProperty(object, name, { value });
  },
});
