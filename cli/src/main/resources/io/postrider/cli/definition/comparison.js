// Compares the objects of a script with those that the printed text of its definition creates.
/** @param {any} inspection The value of inspection.js. @param {(live: Function, shipped: Function, isInModule: boolean) => boolean} hasOtherLocation @param {boolean} isLiteral @param {(value: unknown) => boolean} isPackageFunction */
({ getType, listMembers, nestExpression, getSourceText, formatKey }, hasOtherLocation, isLiteral, isPackageFunction) => {
  /** The names that the printed text gives to default exports, handlers and hooks. An instrumented field initializer gives none. */
  const INFERRED_NAME = /^((bound )?__default|__shared|on[A-Z]|allow[A-Z]|\w+Briefcase$|$)/;
  const isObject = (value) => Object(value) === value;
  /** @type {Map<object | symbol, object | symbol>} */
  const shippedByLive = new Map();
  const shippedObjects = new Set();
  const { bindings, proxies } = __postriderReferences;

  /** StateTracker.java adds the method. @param {any} object @returns {unknown} */
  function readPrivateFields(object) {
    try {
      return '__readPrivate' in object ? object.__readPrivate() : undefined;
    } catch {} // A prototype or a subclass has the method, but not the fields.
  }

  /** Omits the keys that depend on where and in which mode the text is evaluated. @param {any} object */
  function listComparableKeys(object) {
    const omitted = ['__readPrivate', Symbol.for('postrider.private')];
    if (typeof object === 'function') omitted.push('name', 'arguments', 'caller', 'prototype');
    else if (object instanceof Error) omitted.push('stack');
    else if (object instanceof RegExp) omitted.push('lastIndex');
    return Reflect.ownKeys(object).filter((key) => !omitted.includes(key));
  }

  /** A package such as zod installs hidden members at their first use. @param {any} object @param {string | symbol} key */
  function isLazyMember(object, key) {
    const { value, get, enumerable } = Object.getOwnPropertyDescriptor(object, key);
    return !enumerable && isPackageFunction(get ?? value);
  }

  /** Adds the accessors, and the entries of a subclass of Map or Set. @param {any} object @param {any} shipped @returns {[string, unknown][]} */
  function listComparableMembers(object, shipped) {
    const keys = ArrayBuffer.isView(object) ? [] : listComparableKeys(object).filter((key) => Object.hasOwn(shipped, key) || !isLazyMember(object, key));
    const members = listMembers(object, () => keys);
    for (const key of keys) {
      const { get, set } = Object.getOwnPropertyDescriptor(object, key);
      if (get) members.push([`$.__lookupGetter__(${formatKey(key)})`, get]);
      if (set) members.push([`$.__lookupSetter__(${formatKey(key)})`, set]);
    }
    const type = [Map, Set].find((candidate) => object instanceof candidate);
    try {
      if (type !== undefined && getType(object) === 'instance') members.push(['[...$.entries()]', [...type.prototype.entries.call(object)]]);
    } catch {} // The prototype of a subclass has no entries.
    return members;
  }

  /** @param {any} object */
  const formatBytes = (object) => (getType(object) === 'ArrayBuffer' && object.byteLength > 0 ? new Uint8Array(object).join() : '');

  /** Returns whether the script has replaced a method that the text of a class declares. @param {any} live @param {any} shipped */
  function hasReplacedMethod(live, shipped) {
    const [liveText, shippedText] = [live, shipped].map(getSourceText);
    const declares = (text, owner, key) => {
      const { value, get } = Object.getOwnPropertyDescriptor(owner, key) ?? {};
      return typeof (get ?? value) === 'function' && text.includes(getSourceText(get ?? value));
    };
    const differs = (liveOwner, shippedOwner) =>
      listComparableKeys(shippedOwner).some((key) => declares(shippedText, shippedOwner, key) && !declares(liveText, liveOwner, key));
    return /^class[\s{]/.test(shippedText) && (differs(live, shipped) || differs(live.prototype, shipped.prototype));
  }

  /** A bundle edits the text of its functions, so their names and locations are compared. @type {typeof hasOtherLocation} */
  function isOtherFunction(live, shipped, isInModule) {
    if (typeof live.name === 'string' && live.name !== shipped.name && !INFERRED_NAME.test(shipped.name)) return true;
    if (findDifference(bindings.get(live), bindings.get(shipped), isInModule) !== null) return true;
    return hasReplacedMethod(live, shipped) || (getSourceText(live) !== getSourceText(shipped) && hasOtherLocation(live, shipped, isInModule));
  }

  /** @param {any} live @param {any} shipped @param {boolean} isInModule @returns {string | null} An expression for a member that differs. */
  function findDifference(live, shipped, isInModule) {
    if (Object.is(live, shipped) || live === globalThis) return null;
    if (typeof live !== typeof shipped || (typeof live !== 'symbol' && !(isObject(live) && isObject(shipped)))) return '$';
    const type = getType(live);
    if (type === 'namespace' || shippedByLive.get(live) === shipped) return null;
    // A literal repeats a function for each handler that it is.
    if (shippedByLive.has(live) || shippedObjects.has(shipped)) return isLiteral ? null : '$';
    shippedByLive.set(live, shipped);
    shippedObjects.add(shipped);
    if (type === 'symbol') return formatKey(live) === formatKey(shipped) ? null : '$';
    if (proxies.has(live) && proxies.has(shipped)) return findDifference(proxies.get(live), proxies.get(shipped), isInModule) && '$';
    if (formatBytes(live) !== formatBytes(shipped)) return '$';
    if (['Date', 'TypedArray', 'RegExp'].includes(type) && String(live.valueOf()) !== String(shipped.valueOf())) return '$';
    if (type === 'function' && isOtherFunction(live, shipped, isInModule)) return '$';
    const [liveMembers, shippedMembers] = [live, shipped].map((object) => new Map(listComparableMembers(object, shipped)));
    for (const expression of new Set([...liveMembers.keys(), ...shippedMembers.keys()])) {
      const difference = findDifference(liveMembers.get(expression), shippedMembers.get(expression), isInModule);
      if (difference !== null) return nestExpression(difference, expression);
    }
    const inherited = findDifference(Object.getPrototypeOf(live), Object.getPrototypeOf(shipped), isInModule);
    if (inherited !== null) return nestExpression(inherited, '$.__proto__');
    const fields = readPrivateFields(live);
    return fields !== undefined && findDifference(fields, readPrivateFields(shipped), isInModule) !== null ? '$' : null;
  }

  return findDifference;
}
