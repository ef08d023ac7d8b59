import { BodyReader } from './body-reader.js';
import { addPackageCheck, NO_RUN } from './briefcase-check.js';
import { BriefcaseLayout } from './briefcase-layout.js';
import { BUFFER_ACCESS } from './byte-pool.js';
import { evaluateDeterministically } from './clock.js';
import { ConstantTable, freezeDeeply, MODULE_OBJECTS } from './constants.js';
import { beginStep, callUntimed, controlWords, host, limits, Phase, Word } from './control.js';
import { Decoder } from './decoder.js';
import { mayCreateUnstorableValue } from './escape-analysis.js';
import { describeValue, isObject } from './format.js';
import { patchStateGuard } from './guard-patches.js';
import { builtInObjects, checkIntrinsics, DEFINITION_FILE } from './intrinsics.js';
import { PackageSnapshot } from './package-snapshot.js';
import { codesByMutableObject, interceptSealing } from './package-state.js';
import { findProjection, WHOLE_MESSAGE } from './projection.js';
import { keepDecoderStates } from './text-encoding.js';
import { expandUnicodeProperties } from './unicode.js';

/** In the order of Handler.java. */
const HANDLER_NAMES = ['onAttach', 'onMessage', 'onTimer', 'onArrival', 'onFailover', 'migrateBriefcase', 'onDetach'];
export const Handler = Object.freeze({ ATTACH: 0, MESSAGE: 1, TIMER: 2, REPLACE: 5 });

const GROUP_MEMBERS = { noun: 'handler', prefix: /^on[A-Z_]/, names: ['createBriefcase', ...HANDLER_NAMES] };
const CONTROLLER_MEMBERS = {
  noun: 'hook',
  prefix: /^allow[A-Z_]/,
  names: [
    'allowCreate',
    'allowAttach',
    'allowMove',
    'allowArrival',
    'allowSender',
    'allowDetach',
    'allowDelete',
    'allowSubscribe',
  ],
};

const BUNDLE_PREFIX = '/* bundle */';
/** Bundle.java prints this call. */
const GUARD_CALL = /^(\(?\/\* bundle \*\/\(\(bundle,guard\)=>)(guard\(.*?\))/;
const BUILT_IN_PREFIX = 'built-in ';
/** Equals `MIN_TRANSFER_TIMEOUT_MS` in RunMonitor.java. */
const MIN_LOAD_TIMEOUT_MS = 10_000;
const { STATEMENT } = Word;
const words = controlWords;
const evaluateScript = Reflect.get(globalThis, 'eval');

/** @type {ConstantTable | null} */
let builtInConstants = null;

/** LineTracer.java inserts the calls. @param {number} number */
function traceStatement(number) {
  words[STATEMENT] = number;
}
builtInObjects.add(traceStatement);

/** A problem that is reported without the name of an error type. */
export class Refusal {
  /** @param {string} message @param {string} memberName */
  constructor(message, memberName = '') {
    this.message = message;
    this.stack = memberName;
  }
}

/** The source text of a group or controller, which is evaluated when a task first needs it. */
export class Code {
  static nextId = 1;
  id = Code.nextId++;
  /** The number of runs, modulo 2^30. */
  runCount = 0;
  /** @type {any} The value of the source text. */
  object = null;
  /** @type {(Function | undefined)[]} */
  handlers = [];
  /** Whether a commit has found a named property on a long typed array. */
  addsPropertiesToTypedArrays = false;
  /** @type {Set<unknown>} The buffers of the modules, which outlast a briefcase's views of them. */
  moduleBuffers = new Set();
  /** @type {import('./field-prefetch.js').FieldPrefetcher | null} */
  fieldPrefetcher = null;
  layout = new BriefcaseLayout();
  readsSender = true;
  /** Whether a run has made a change to a package that only another evaluation can remove. */
  hasLastingChange = false;
  /** Whether the modules may still have the changes of a run that threw or was stopped. */
  hasAbortedRun = false;
  /** Whether a package adds members to its prototypes at their first use, as zod does. Each run then compares them. */
  extendsPrototypes = false;
  /** Whether the current run found a prototype sealed that the next evaluation leaves extensible. */
  mustRepeatRun = false;
  /** @type {PackageSnapshot | null} Null if the code has no package with mutable data. */
  packageSnapshot = null;
  /** Whether the changes to packages are those of the current run. */
  isEndingRun = false;
  bodyReader = new BodyReader(null);
  /** @type {Map<object, boolean> | undefined} */
  moduleObjects = undefined;
  /** @type {{modules: any[], scopes: any[], definition: object} | null} The result of bundle-loader.js. */
  bundle = null;
  /** @type {ConstantTable | null} */
  constants = null;

  mayCreateUnstorableValue = false;
  /** @type {number | null} The time with which the constants were evaluated, if they depend on it. */
  constantsTimeMs = null;

  /** @param {string} source @param {boolean} isController @param {boolean} isTraced */
  constructor(source, isController, isTraced) {
    this.isTraced = isTraced;
    this.source = source;
    this.allowsPooledBytes = !BUFFER_ACCESS.test(source);
    this.isController = isController;
  }

  /** @param {number} timeMs */
  evaluate(timeMs) {
    const isBundle = this.source.startsWith(BUNDLE_PREFIX);
    const expanded = expandUnicodeProperties(isBundle ? patchStateGuard(this.source) : this.source);
    const source = this.isTraced ? callUntimed(() => host.instrumentSource(expanded)) : expanded;
    const expression = source.replace(GUARD_CALL, '$1[bundle,()=>$2]');
    const createObject = evaluateScript(`'use strict';(__trace)=>(${expression}\n)\n//# sourceURL=${DEFINITION_FILE}`);
    const { result: object, readsClock } = evaluateDeterministically(timeMs === 0 && !isBundle ? null : timeMs, () =>
      expression === source ? createObject(traceStatement) : this.guardBundle(createObject(traceStatement)),
    );
    checkIntrinsics();
    keepDecoderStates();
    this.moduleBuffers.clear();
    // The time also selects the locale functions of storage format 1.
    this.constantsTimeMs = readsClock || /toLocale|localeCompare/.test(this.source) ? timeMs : null;
    if (!isObject(object)) throw new Refusal('the source text must be one object expression');
    for (const [name, member] of Object.entries(object)) this.checkMember(name, member);
    this.moduleObjects = Reflect.get(object, MODULE_OBJECTS);
    const constants = this.moduleObjects ?? new Map();
    if (this.moduleObjects === undefined) freezeDeeply('definition', object, constants);
    for (const member of this.moduleObjects?.keys() ?? []) {
      if (ArrayBuffer.isView(member)) this.moduleBuffers.add(member.buffer);
      else if (member instanceof ArrayBuffer) this.moduleBuffers.add(member);
    }
    this.mayCreateUnstorableValue =
      !this.isController && callUntimed(() => mayCreateUnstorableValue(this.source, constants.keys()));
    for (const [member, isReadOnly] of this.moduleObjects ?? []) {
      if (isReadOnly) (ArrayBuffer.isView(member) ? Object.preventExtensions : Object.freeze)(member);
      else codesByMutableObject.set(member, this);
    }
    const mutableObjects = [...(this.moduleObjects?.keys() ?? [])].filter((member) => codesByMutableObject.has(member));
    const hasPackage = this.bundle?.modules.some((module) => module.isPackage);
    this.packageSnapshot =
      hasPackage && mutableObjects.length > 0 ? callUntimed(() => new PackageSnapshot(mutableObjects)) : null;
    this.handlers = this.isController ? [undefined, callHook] : HANDLER_NAMES.map((name) => Reflect.get(object, name));
    const onMessage = this.handlers[Handler.MESSAGE];
    const frozenObject = this.moduleObjects === undefined ? object : {};
    const { readsSender, bodyKeys } =
      onMessage === undefined ? WHOLE_MESSAGE : callUntimed(() => findProjection(onMessage, frozenObject));
    this.readsSender = readsSender;
    this.bodyReader = new BodyReader(bodyKeys);
    // A run can change which paths lead to mutable objects, and with them the ids of all other constants.
    this.constants = mutableObjects.length > 0 ? callUntimed(() => this.createConstantTable(object)) : null;
    this.object = object;
    this.hasLastingChange = false;
    this.hasAbortedRun = false;
  }

  /** @param {object} object */
  createConstantTable(object) {
    const table = new ConstantTable('this', object, this.moduleObjects?.keys());
    table.packageSnapshot = this.packageSnapshot;
    return table;
  }

  /** state-guard.js waits for the next run, but the briefcases that are decoded or encoded before it refer to the same objects. */
  undoAbortedRun() {
    this.hasAbortedRun = false;
    if (this.bundle === null || this.isController || this.hasLastingChange) return;
    // The flag stays set if the guard throws or is stopped.
    this.hasLastingChange = true;
    this.object[GROUP_MEMBERS.names.find((name) => this.object[name] !== undefined) ?? '']?.(NO_RUN);
    this.hasLastingChange = false;
  }

  /** Returns the result of state-guard.js, which reads the handlers once and `bundle.definition` in each run. @param {[any, () => any]} loaded */
  guardBundle(loaded) {
    checkIntrinsics();
    const [bundle, callGuard] = loaded;
    const { modules, scopes, definition } = bundle;
    this.bundle = { modules, scopes: [...scopes], definition };
    const names = this.isController ? [] : GROUP_MEMBERS.names.filter((name) => typeof definition[name] === 'function');
    const handlers = names.map((name) => [name, addPackageCheck(definition[name], name.endsWith('Briefcase'))]);
    bundle.definition = { ...definition, ...Object.fromEntries(handlers) };
    const guarded = interceptSealing(this, callGuard);
    bundle.definition = definition;
    return guarded;
  }

  /** @param {string} name @param {unknown} member */
  checkMember(name, member) {
    const { noun, prefix, names } = this.isController ? CONTROLLER_MEMBERS : GROUP_MEMBERS;
    let problem;
    if (typeof member !== 'function') {
      if (names.includes(name) && member !== undefined)
        problem = `${noun} '${name}' is ${describeValue(member)}; expected a function`;
    } else if (names.includes(name)) {
      if (Object.getPrototypeOf(member) !== Function.prototype)
        problem = `${noun} '${name}' is a generator or an async function`;
    } else if (prefix.test(name) || names.some((known) => known.toLowerCase() === name.toLowerCase())) {
      problem = `unknown ${noun} '${name}'; expected one of ${names.join(', ')}`;
    }
    if (problem !== undefined) throw new Refusal(problem, name);
  }
}

/**
 * A controller runs as a group: the sender of a message names the hook, and a refusal is logged.
 * @this {any} @param {{sender: string, body: unknown}} message @param {any} ctx
 */
function callHook({ sender: hook, body }, ctx) {
  const result = typeof this[hook] === 'function' ? this[hook](body) : true;
  if (result === true) return;
  ctx.log(
    typeof result === 'string' && result !== '' ? result.slice(0, 4096) : `${hook} returned ${describeValue(result)}`,
  );
}

/** Code with the params and options that some groups share. */
export class Definition {
  isEvaluated = false;
  /** @type {Set<string> | null} The mailboxes whose last run timed out with a paged briefcase. */
  timedOutMailboxes = null;
  /** @type {any} */
  params = null;
  /** @type {ConstantTable | null} */
  constants = null;

  /** @param {Code} code @param {Uint8Array} encodedParams @param {number} timeoutMs @param {number} constantsTimeMs */
  constructor(code, encodedParams, timeoutMs, constantsTimeMs) {
    this.constantsTimeMs = constantsTimeMs;
    this.isFormat1 = constantsTimeMs !== 0 && !code.isController;
    this.code = code;
    this.encodedParams = encodedParams;
    this.timeoutMs = timeoutMs;
  }

  /** Only the check of new code has the timeout of a run. Accepted code must also load on a slower node, or instrumented. */
  ensureEvaluated(isNewCode = false) {
    if (this.isEvaluated && !this.code.hasLastingChange && !this.code.hasAbortedRun) return;
    const minTimeoutMs = isNewCode || this.code.isController ? 0 : MIN_LOAD_TIMEOUT_MS;
    words[Word.TIMEOUT_MS] = Math.max(this.timeoutMs, limits.handlerTimeoutMs, minTimeoutMs);
    beginStep(Phase.EVALUATE);
    const { source, isController, isTraced, constantsTimeMs } = this.code;
    if (constantsTimeMs !== null && constantsTimeMs !== this.constantsTimeMs)
      this.code = new Code(source, isController, isTraced);
    if (this.code.object !== null && this.code.hasAbortedRun) this.code.undoAbortedRun();
    if (this.code.object === null || this.code.hasLastingChange) this.code.evaluate(this.constantsTimeMs);
    if (this.isEvaluated) return;
    this.params = freezeDeeply('params', new Decoder(this.encodedParams).decode(0, this.encodedParams.length));
    this.isEvaluated = true;
  }

  /** Returns the table that has `object`, if it is a constant or a part of the params. @param {object} object */
  findTableOfObject(object) {
    if (Object.isExtensible(object) && !this.code.moduleObjects?.has(object)) return undefined;
    if (builtInObjects.has(object)) return this.getTableOfId(BUILT_IN_PREFIX);
    return [this.getTableOfId('this'), this.getTableOfId('params')].find((table) => table.idsByObject.has(object));
  }

  /** Like `findTableOfObject`, but omits a package object that the current run has changed. @param {object} object */
  findTableOfValue(object, isPrivate = false) {
    const table = this.findTableOfObject(object);
    return table !== undefined && this.code.isEndingRun && this.code.packageSnapshot?.hasChangedPart(object, isPrivate)
      ? undefined
      : table;
  }

  /** @param {string} id @returns {object | undefined} */
  findPrototype(id) {
    return this.getTableOfId(id).objectsById.get(id);
  }

  /** @param {object} constant @returns {any} */
  convertConstant(constant) {
    return constant;
  }

  /** Most briefcases hold no constant, so a table is built at its first use. @param {string} id @returns {ConstantTable} */
  getTableOfId(id) {
    if (id.startsWith(BUILT_IN_PREFIX)) {
      builtInConstants ??= callUntimed(() => new ConstantTable('', null, builtInObjects, BUILT_IN_PREFIX));
      return builtInConstants;
    }
    const isParam = id.startsWith('params');
    const owner = isParam ? this : this.code;
    owner.constants ??= callUntimed(() =>
      isParam ? new ConstantTable('params', this.params) : this.code.createConstantTable(this.code.object),
    );
    return owner.constants;
  }
}
