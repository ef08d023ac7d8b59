// Finds the code that could leave a value in a briefcase that cannot be stored. Such a run must fail even if no commit
// follows it, so the briefcases of this code are encoded after each run. The analysis is lexical, because a cold node cannot
// wait for a parser, and reports whatever it does not recognize as harmless. See journal/bugs/unstorable-values.md.
import { tokenize } from './tokenizer.js';

const NAME = /^[\w$]/;
/** StateTracker.java inserts these calls, which run only while a bundle loads. */
export const STATE_TRACKING = /__pr\.isLoading&&__pr\.track\(.*?\}\)/g;
/** Any symbol except those of a bundle's runtime. A constant may hold one. */
const SYMBOL = /\bSymbol\b(?!\.for\('postrider|\.iterator\]\(\),)/;

/** @type {(text: string) => Set<string>} */
const splitNames = (text) => new Set(text.split(/\s/));

const UNSTORABLE_SOURCES =
  splitNames(`Proxy WeakMap WeakSet Iterator Reflect globalThis arguments class # \` bind __proto__
setPrototypeOf defineProperty defineProperties __defineGetter__ __defineSetter__ captureStackTrace getOwnPropertySymbols
maxByteLength transfer transferToFixedLength`);
const HELPER_TYPES = splitNames('RegExp TextEncoder TextDecoder');
const WRAPPER_TYPES = splitNames('Boolean Number String');
/** These wrap a primitive receiver in an object, and return it. */
const WRAPPING_METHODS = splitNames('valueOf concat copyWithin fill reverse sort');
const ITERATOR_METHODS = splitNames('keys values entries matchAll');
const BLOCK_KEYWORDS = splitNames('if for while switch catch');
/** The built-in functions that do not retain a callback, a pattern or an iterator. */
const CONSUMERS =
  splitNames(`map flatMap filter reduce reduceRight forEach sort toSorted some every find findIndex findLast
findLastIndex from fromEntries groupBy match matchAll replace replaceAll search split Map Set`);
/** The others can return a second argument, or pass it as `this`. */
const BINARY_CONSUMERS = splitNames('from groupBy replace replaceAll');
const INDIRECT_CALLS = splitNames('call apply');
const BLOCK_PREDECESSORS = splitNames(') => ; { } else do try catch finally');

/** The tokens of one function or class. */
class FunctionText {
  /** @type {number[]} For each token, the index of the bracket that it closes or that encloses it, or -1. */
  openings = [];

  /** @param {string} source @param {Set<string>} consumers */
  constructor(source, consumers) {
    this.consumers = consumers;
    /** @type {string[]} */
    this.tokens = tokenize(source.replace(STATE_TRACKING, ''));
    const stack = [-1];
    this.tokens.forEach((token, index) => {
      this.openings.push(stack.at(-1) ?? -1);
      if ('([{'.includes(token)) stack.push(index);
      else if (')]}'.includes(token)) stack.pop();
    });
    this.bodyIndex = this.tokens.findIndex(
      (_, index) => this.openings[index] < 0 && this.findFunctionStart(index) >= 0,
    );
  }

  /** @param {number} index */
  mayEscape(index) {
    const { tokens, openings } = this;
    const [previous, token, next] = [tokens[index - 1], tokens[index], tokens[index + 1]];
    if (UNSTORABLE_SOURCES.has(token)) return index > 0;
    if (HELPER_TYPES.has(token)) return tokens[openings.lastIndexOf(index + 1) + 1] !== '.' && !this.isConsumed(index);
    const isAliased = !'(.'.includes(next) && previous !== 'instanceof';
    if (WRAPPER_TYPES.has(token)) return previous === 'new' || (isAliased && !this.isConsumed(index));
    if (token === 'new') return next === '(';
    const isCalledIndirectly = next === '.' && INDIRECT_CALLS.has(tokens[index + 2]);
    if (WRAPPING_METHODS.has(token)) return isCalledIndirectly;
    if (token === 'Object' || (token === 'constructor' && previous === '.'))
      return (
        next === '(' ||
        isCalledIndirectly ||
        isAliased ||
        (tokens[index + 2] === 'create' && tokens.slice(index + 4, index + 6).join('') !== 'null)')
      );
    if (token === ']') return next === '(' && tokens[openings[index] - 1] !== 'this';
    if (ITERATOR_METHODS.has(token)) {
      if (previous !== '.' || tokens[index - 2] === 'Object') return false;
      return (
        isCalledIndirectly ||
        (next === '(' && tokens[index + 4] !== 'next' && !this.isConsumed(this.findOperandStart(index)))
      );
    }
    const start = this.findFunctionStart(index);
    const isOwnMethod =
      tokens[0] === 'class' && token === '{' && tokens[start] !== 'function' && openings[openings[index]] < 0;
    if (start < 0 || index === this.bodyIndex || isOwnMethod) return false;
    const hasOwnName = tokens[start] === 'function' && tokens[start + 1] !== '(';
    if (hasOwnName && !this.isOnlyCalled(start + 1)) return true;
    if (hasOwnName && '{};'.includes(tokens[start - 1])) return false;
    const isLocalConstant = tokens[start - 3] === 'const' && NAME.test(tokens[start - 2]);
    return !this.isConsumed(start) && !(isLocalConstant && this.isOnlyCalled(start - 2));
  }

  /** Returns the first token of the function whose body starts at `index`, or -1. @param {number} index */
  findFunctionStart(index) {
    const { tokens } = this;
    const hasParentheses = tokens[index - 1] === ')';
    const start = hasParentheses ? this.openings[index - 1] : index - 1;
    if (tokens[index] === '=>') return start;
    if (tokens[index] !== '{' || !hasParentheses || this.isBlockKeyword(start - 1)) return -1;
    return tokens[start - 2] === 'function' ? start - 2 : start - 1;
  }

  /** Returns false for a method with the name of a keyword. @param {number} index */
  isBlockKeyword(index) {
    const { tokens, openings } = this;
    if (!BLOCK_KEYWORDS.has(tokens[index]) || index === 0 || /^(,|get|set|\*)$/.test(tokens[index - 1])) return false;
    if (tokens[index - 1] !== '{' || BLOCK_PREDECESSORS.has(tokens[index - 2])) return true;
    return tokens[index - 2] === ':' && tokens[openings[openings[index - 1] - 1] - 1] === 'switch';
  }

  /** Returns the first token of the chain of properties and calls that ends at `index`. @param {number} index @returns {number} */
  findOperandStart(index) {
    const { tokens } = this;
    if (!')]'.includes(tokens[index])) return tokens[index - 1] === '.' ? this.findOperandStart(index - 2) : index;
    const start = this.openings[index];
    return tokens[start - 1] !== 'of' && /^[\w$)\]]/.test(tokens[start - 1] ?? '')
      ? this.findOperandStart(start - 1)
      : start;
  }

  /** Returns whether a loop, a spread or a built-in function takes the expression at `start`. @param {number} start */
  isConsumed(start) {
    const { tokens, openings } = this;
    const previous = tokens[tokens[start - 1] === 'new' ? start - 2 : start - 1];
    if (previous === 'of' || previous === '...') return true;
    const [prefix, callee, bracket] = tokens.slice(Math.max(0, openings[start] - 2), openings[start] + 1);
    if (!'(,'.includes(previous) || bracket !== '(' || (prefix !== '.' && prefix !== 'new')) return false;
    let argumentIndex = 0;
    for (let index = openings[start]; index < start; index++)
      if (tokens[index] === ',' && openings[index] === openings[start]) argumentIndex++;
    return this.consumers.has(callee) && argumentIndex <= (BINARY_CONSUMERS.has(callee) ? 1 : 0);
  }

  /** Returns whether the name that is declared at `nameIndex` is only called or consumed. @param {number} nameIndex */
  isOnlyCalled(nameIndex) {
    const { tokens } = this;
    return tokens.every(
      (token, index) =>
        token !== tokens[nameIndex] || index === nameIndex || tokens[index + 1] === '(' || this.isConsumed(index),
    );
  }
}

/** Returns whether each `this` in the method `source` is the keyword, and stands for that method's receiver. @param {string} source */
export function hasOneReceiver(source) {
  const text = new FunctionText(source, CONSUMERS);
  const { tokens, bodyIndex } = text;
  return (
    tokens[bodyIndex] === '{' &&
    tokens.every((token, index) => {
      const startsFunction = token === '{' && index !== bodyIndex && text.findFunctionStart(index) >= 0;
      return !startsFunction && token !== 'class' && token !== '`' && (token !== 'this' || tokens[index - 1] !== '.');
    })
  );
}

/** @type {(source: string, constants: Iterable<unknown>) => boolean} `constants` has all functions that a run can call. */
export function mayCreateUnstorableValue(source, constants) {
  const functions = [...constants].filter((constant) => typeof constant === 'function');
  const consumers = CONSUMERS.difference(new Set(functions.map(({ name }) => name)));
  return (
    SYMBOL.test(source) ||
    functions.some((member) => {
      const text = new FunctionText(Function.prototype.toString.call(member), consumers);
      const isGenerator = Symbol.toStringTag in member;
      return isGenerator || text.tokens.some((_, index) => text.mayEscape(index));
    })
  );
}
