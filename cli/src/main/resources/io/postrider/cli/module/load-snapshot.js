// Records the values that modules have when their loading ends, to find changes that the shipped copies do not show: the
// closures of one factory look alike, and a bundle may create them in another order.
(() => {
  const state = { isLoading: false };
  /** @type {Map<unknown, {read: () => unknown, includesData: boolean, leaves?: Map<string, unknown>}>} */
  const watchers = new Map();
  const isObject = (value) => typeof value === 'object' && value !== null;

  /** Returns the functions below a variable, and optionally its primitives and sizes, by an expression in which `$` is the variable. */
  function listLeaves({ read, includesData }) {
    const leaves = new Map();
    const visited = new Set([globalThis]);
    const pending = [];
    function addValue(path, key, value) {
      if (!isObject(value) && typeof value !== 'function' && !includesData) return;
      const expression = key === null ? path : `${path}[${JSON.stringify(key)}]`;
      if (!isObject(value)) leaves.set(expression, value);
      else if (value instanceof Date || (ArrayBuffer.isView(value) && 'join' in value)) {
        if (includesData) leaves.set(expression, value instanceof Date ? value.getTime() : value.join());
      } else if (!visited.has(value) && (includesData || !String(key).startsWith('_'))) pending.push([expression, value]);
      if (isObject(value)) visited.add(value);
    }
    try {
      addValue('$', null, read());
      for (const [path, object] of pending) {
        // Reading the property would run the trap of a proxy.
        if (Object.getOwnPropertyDescriptor(object, Symbol.toStringTag)?.value === 'Module') continue;
        const keys = Object.keys(object);
        for (const key of keys) addValue(path, key, Object.getOwnPropertyDescriptor(object, key).value);
        if (object instanceof Map || object instanceof Set) addValue(`[...${path}]`, null, [...object]);
        addValue(`Object.keys(${path}).length`, null, keys.length);
      }
    } catch {} // The variable is not initialized, or a proxy refuses to be listed.
    return leaves;
  }

  /** @param {unknown} id @returns {string | null} */
  function findChange(id) {
    const watcher = watchers.get(id);
    const leaves = watcher?.leaves?.size > 0 ? listLeaves(watcher) : new Map();
    for (const [expression, value] of leaves) {
      const loaded = watcher.leaves.get(expression);
      if (watcher.leaves.has(expression) ? Object.is(loaded, value) : !watcher.includesData) continue;
      if (watcher.includesData || Function.prototype.toString.call(loaded) === Function.prototype.toString.call(value)) return expression;
    }
    return null;
  }

  let unchangedIds = [];

  /** A module that loads later may change the values too, but it does not excuse what the script has changed. */
  function beginLoading() {
    if (state.isLoading) return;
    state.isLoading = true;
    unchangedIds = [...watchers.keys()].filter((id) => findChange(id) === null);
    Promise.resolve().then(endLoading);
  }

  function endLoading() {
    state.isLoading = false;
    for (const id of unchangedIds.splice(0)) watchers.get(id).leaves = listLeaves(watchers.get(id));
  }

  /** @param {unknown} id @param {() => unknown} read @param {boolean} includesData */
  function watchValue(id, read, includesData) {
    watchers.set(id, { read, includesData });
    unchangedIds.push(id);
  }

  Object.defineProperty(globalThis, '__postriderLoad', { value: state });
  return { beginLoading, endLoading, findChange, watchValue, watchMember: (id, object, key) => watchValue(id, () => object[key], false) };
})();
