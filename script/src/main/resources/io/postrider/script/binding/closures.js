// Reads the values that distinguish two functions with the same source text.
import { isEvaluating } from './clock.js';
import { replaceMembers } from './collections.js';
import { host } from './control.js';

const IDENTIFIER = /(?<![\w$])(?<![^.]\.)[A-Za-z_$\u0080-\uffff][\w$\u0080-\uffff]*/g;

/** @type {WeakMap<Function, unknown[]>} The target, receiver and arguments of each bound function that is a constant. */
const boundValuesByFunction = new WeakMap();

export function recordBoundValues() {
  const { bind } = Function.prototype;
  replaceMembers(Function.prototype, {
    bind(/** @type {unknown} */ receiver, /** @type {unknown[]} */ ...values) {
      const bound = bind.call(this, receiver, ...values);
      if (isEvaluating()) boundValuesByFunction.set(bound, [this, receiver, ...values]);
      return bound;
    },
  });
}

/** Omits the top-level variables of modules, which all closures of one text share. @param {Function} closure @returns {unknown[]} */
export function listCapturedValues(closure) {
  const text = Function.prototype.toString.call(closure);
  if (text.endsWith('[native code] }')) return boundValuesByFunction.get(closure) ?? [];
  /** @type {object[]} */
  const scopes = [];
  host.collectScopes(closure, scopes);
  const moduleIndex = scopes.findIndex((scope) => Object.hasOwn(scope, '__pr'));
  const innerScopes = moduleIndex < 0 ? scopes : scopes.slice(0, moduleIndex);
  return [...new Set(innerScopes.length === 0 ? [] : text.match(IDENTIFIER))].flatMap((name) => {
    const scope = innerScopes.find((candidate) => Object.hasOwn(candidate, name));
    try {
      return scope === undefined ? [] : [Reflect.get(scope, name)];
    } catch {
      return []; // Loading left the variable's scope before its declaration.
    }
  });
}
