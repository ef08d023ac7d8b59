// Compares the objects of a script with those that the printed text of its definition creates.
/** @param {any} inspection The value of inspection.js. @param {(live: Function) => boolean} isScriptFunction @param {boolean} isLiteral */
({ getType, listMembers, nestExpression, getSourceText }, isScriptFunction, isLiteral) => {
  const isObject = (value) => Object(value) === value;
  /** @type {Map<object, object>} */
  const shippedByLive = new Map();
  const shippedObjects = new Set();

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

  /** @param {any} live @param {any} shipped @param {boolean} isInModule @returns {string | null} An expression for a member that differs. */
  function findDifference(live, shipped, isInModule) {
    if (Object.is(live, shipped) || live === globalThis || typeof live === 'symbol') return null;
    if (!isObject(live) || !isObject(shipped) || typeof live !== typeof shipped) return '$';
    const type = getType(live);
    if (type === 'namespace' || shippedByLive.get(live) === shipped) return null;
    // A literal repeats a function for each handler that it is.
    if (shippedByLive.has(live) || shippedObjects.has(shipped)) return isLiteral ? null : '$';
    shippedByLive.set(live, shipped);
    shippedObjects.add(shipped);
    if (['Date', 'TypedArray', 'RegExp'].includes(type) && String(live.valueOf()) !== String(shipped.valueOf())) return '$';
    if (type === 'function' && ((isInModule && isScriptFunction(live)) || hasReplacedMethod(live, shipped))) return '$';
    const [liveMembers, shippedMembers] = [live, shipped].map((object) => new Map(listMembers(object, listComparableKeys)));
    for (const expression of new Set([...liveMembers.keys(), ...shippedMembers.keys()])) {
      const difference = findDifference(liveMembers.get(expression), shippedMembers.get(expression), isInModule);
      if (difference !== null) return nestExpression(difference, expression);
    }
    const fields = readPrivateFields(live);
    return fields !== undefined && findDifference(fields, readPrivateFields(shipped), isInModule) !== null ? '$' : null;
  }

  return findDifference;
}
