// Finds the parts of a message that a handler can read, so that no other strings or byte arrays are created. Every
// occurrence of a name counts, also in a comment or a string, and an unknown use gives no projection.
import { hasOneReceiver } from './escape-analysis.js';

/** @typedef {{readsSender: boolean, bodyKeys: Set<string> | null}} Projection A null set stands for the whole body. */

/** @type {Projection} */
export const WHOLE_MESSAGE = { readsSender: true, bodyKeys: null };

const FIRST_PARAMETER = /^[\w ]*\((?:(\w+)|\{([\w, ]*)\}) *[,)]/;
const HIDDEN_USE = /arguments|\\u/;
/** What may follow a property that is called, and so gets its whole object as `this`. */
const CALL = /^[\s)]*(?:[(`]|\/[/*]|\?\.(?![\w$[]))/;
const MAX_CALL_DEPTH = 2;
const { toString: printFunction } = Function.prototype;

/** @type {(list: string) => string[]} */
const splitNames = (list) => list.match(/\w+/g) ?? [];

/**
 * Returns the keys that `text` reads from an expression, or null if it has any other use for it.
 * @type {(text: string, expressionPattern: string, followsAliases: boolean) => string[] | null}
 */
function listReadKeys(text, expressionPattern, followsAliases) {
  const expression = `(?<![\\w$])${expressionPattern}(?![\\w$])`;
  const uses = new RegExp(
    `const (?:(\\w+)|\\{([\\w, ]*)\\}) = ${expression};|${expression}(?:\\.(\\w+)(?=[\\s!-~])(?![\\w$])|\\[(\\d+)\\])?`,
    'g',
  );
  const keys = [];
  for (const use of text.matchAll(uses)) {
    const [statement, alias, pattern, name, index] = use;
    const names = pattern ?? name ?? index;
    const rest = text.slice(use.index + statement.length);
    const isCalled = (name ?? index) !== undefined && CALL.test(rest);
    let useKeys = names === undefined || isCalled ? null : splitNames(names);
    if (alias !== undefined && followsAliases) {
      useKeys = listReadKeys(`${text.slice(0, use.index)};${rest}`, alias, false);
    }
    if (useKeys === null) return null;
    keys.push(...useKeys);
  }
  return keys;
}

/**
 * Follows the calls that pass the message to another method of the frozen `object`. The body then stays whole.
 * @type {(handler: Function, object: object, depth?: number) => Projection}
 */
export function findProjection(handler, object, depth = 0) {
  const source = printFunction.call(handler);
  const name = FIRST_PARAMETER.exec(source)?.[1];
  if (name === undefined || depth === MAX_CALL_DEPTH) return findOwnProjection(source);
  const call = new RegExp(`(?<=[\\s{;(])this\\.(\\w+)\\(${name}(?=[,)])`, 'g');
  const methodNames = new Set([...source.matchAll(call)].map((match) => match[1]));
  if (methodNames.size === 0 || !hasOneReceiver(source)) return findOwnProjection(source);
  const readsSender =
    findOwnProjection(source.replace(call, 'this.$1(0')).readsSender ||
    [...methodNames].some((methodName) => {
      const method = Object.getOwnPropertyDescriptor(object, methodName)?.value;
      return typeof method !== 'function' || findProjection(method, object, depth + 1).readsSender;
    });
  return { readsSender, bodyKeys: null };
}

/** @type {(source: string) => Projection} */
function findOwnProjection(source) {
  const parameter = FIRST_PARAMETER.exec(source);
  if (parameter === null || HIDDEN_USE.test(source)) return WHOLE_MESSAGE;
  const [head, name, pattern] = parameter;
  const text = source.slice(head.length);
  const messageKeys = name === undefined ? splitNames(pattern) : listReadKeys(text, name, false);
  // An inherited method can read all of its receiver.
  if (messageKeys === null || messageKeys.some((key) => key in {})) return WHOLE_MESSAGE;
  const bodyKeys = listReadKeys(text, name === undefined ? 'body' : `${name}\\.body`, true);
  const isBodyDestructured = name !== undefined && new RegExp(`body[\\w, ]*\\} = ${name};`).test(text);
  const readsWholeBody =
    bodyKeys === null || isBodyDestructured || bodyKeys.some((key) => key in [] && key !== 'length');
  return { readsSender: messageKeys.includes('sender'), bodyKeys: readsWholeBody ? null : new Set(bodyKeys) };
}
