// V8 keeps each fraction, large integer and nested object of a briefcase in an object of its own. A handler would wait for
// those cache misses one at a time. See journal/measurements/peer-throughput.md.
import { isObject } from './format.js';
import { hasBecomeIrregular } from './irregular-objects.js';

/** @import { BriefcaseLayout } from './briefcase-layout.js' */
/** @import { Definition } from './definitions.js' */
/** @typedef {(briefcase: any) => boolean} FieldLoader Its result has no meaning. */

const MAX_FIELD_COUNT = 16;
const createFunction = Function;

/** Loads the fields that the first briefcase of some code had. */
export class FieldPrefetcher {
  /** @param {Record<string, unknown>} sample */
  constructor(sample) {
    this.keys = Object.keys(sample)
      .filter((key) => typeof sample[key] === 'number' || isObject(sample[key]))
      .slice(0, MAX_FIELD_COUNT);
    // The compiler knows the type of a numeric field, so only a comparison makes it read the value.
    const tests = this.keys.map((key) => {
      const field = `briefcase[${JSON.stringify(key)}]`;
      return typeof sample[key] === 'number' ? `${field} === 0.1` : `typeof ${field} === 'string'`;
    });
    this.loadFields = /** @type {FieldLoader} */ (createFunction('briefcase', `return ${tests.join(' || ')}`));
  }
}

/**
 * Returns null if reading a field of the committed `briefcase` could run user code.
 * @type {(definition: Definition, briefcase: any) => FieldLoader | null}
 */
export function findFieldLoader(definition, briefcase) {
  const { code } = definition;
  if (
    !isObject(briefcase) ||
    Object.getPrototypeOf(briefcase) !== Object.prototype ||
    definition.findTableOfObject(briefcase) !== undefined
  )
    return null;
  code.fieldPrefetcher ??= new FieldPrefetcher(/** @type {any} */ (briefcase));
  const { keys, loadFields } = code.fieldPrefetcher;
  return keys.length > 0 && keys[keys.length - 1] in briefcase ? loadFields : null;
}

/** Returns whether the runs of a task may have added a getter to a briefcase with a loader. @param {object} briefcase @param {BriefcaseLayout} layout */
export function mayHaveNewGetter(briefcase, { hasMatched, checksPrototype }) {
  // Here getPrototypeOf is a call to V8's runtime.
  const isPlain = (hasMatched && checksPrototype) || Object.getPrototypeOf(briefcase) === Object.prototype;
  return !isPlain || hasBecomeIrregular(briefcase);
}
