// Converts values to text.
import { STATE_TRACKING } from './escape-analysis.js';
import { describeValue, isObject } from './format.js';

const MAX_DISPLAY_DEPTH = 3;
const MAX_DISPLAY_ENTRIES = 100;

/** @type {(value: any, depth?: number) => string} Formats an argument of `ctx.log`, or a thrown value. */
export function displayValue(value, depth = 0) {
  if (typeof value === 'string') return depth === 0 ? value : JSON.stringify(value);
  if (typeof value === 'bigint') return `${value}n`;
  if (typeof value === 'function') return `[Function ${value.name}]`;
  if (!isObject(value) || value instanceof Error || value instanceof RegExp)
    return Object.is(value, -0) ? '-0' : String(value);
  if (value instanceof Date) return value.toJSON() ?? 'Invalid Date';
  const displayMember = (/** @type {unknown} */ member) => displayValue(member, depth + 1);
  /** @type {(entries: Iterable<any>, displayEntry: (entry: any) => string) => string} */
  const joinEntries = (entries, displayEntry) => {
    const limit = depth < MAX_DISPLAY_DEPTH ? MAX_DISPLAY_ENTRIES : 0;
    const texts = Iterator.from(entries)
      .take(limit + 1)
      .map((entry, index) => (index < limit ? displayEntry(entry) : '...'));
    return texts.toArray().join(', ');
  };
  if (value instanceof Map)
    return `Map(${value.size}){${joinEntries(value, (entry) => entry.map(displayMember).join(' => '))}}`;
  if (value instanceof Set) return `Set(${value.size}){${joinEntries(value, displayMember)}}`;
  if (Array.isArray(value) || (ArrayBuffer.isView(value) && Symbol.iterator in value)) {
    return `${Array.isArray(value) ? '' : value.constructor.name}[${joinEntries(/** @type {any} */ (value), displayMember)}]`;
  }
  return `{${joinEntries(Object.keys(value), (key) => `${key}: ${displayMember(Reflect.get(value, key))}`)}}`;
}

const compileFunction = Function;

/** @type {(source: string) => string} Undoes the edits of StateTracker.java, whose runtime another definition lacks. */
const removeTracking = (source) => source.replace(STATE_TRACKING, '0').replaceAll('...__pr.retain(', '...(');

/** @type {(path: string, value: any) => string} Returns an expression for a controller or one of its members. */
export function printSource(path, value) {
  if (typeof value === 'function') return printFunction(path, removeTracking(Function.prototype.toString.call(value)));
  if ((!isObject(value) && typeof value !== 'symbol') || value instanceof RegExp) return displayValue(value, 1);
  if (value instanceof Date) return `new Date(${value.getTime()})`;
  if (Array.isArray(value)) return `[${value.map((element, index) => printSource(`${path}[${index}]`, element))}]`;
  if (value instanceof Map || value instanceof Set || (ArrayBuffer.isView(value) && Symbol.iterator in value)) {
    return `new ${value.constructor.name}(${printSource(path, Array.from(/** @type {any} */ (value)))})`;
  }
  if (Object.getPrototypeOf(value) !== Object.prototype) {
    throw new TypeError(`${path} is ${describeValue(value)}, which cannot be shipped as source text`);
  }
  return `{${Object.entries(value)
    .map(([key, member]) => `\n${JSON.stringify(key)}:${printSource(`${path}.${key}`, member)},`)
    .join('')}}`;
}

/** @type {(path: string, source: string) => string} */
function printFunction(path, source) {
  // The text of a method is not an expression.
  for (const expression of [source, `Object.values({${source}})[0]`]) {
    try {
      compileFunction(`(${expression}\n)`);
      return expression;
    } catch {}
  }
  throw new TypeError(`${path} is a built-in or bound function, which cannot be shipped as source text`);
}
