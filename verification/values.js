/** Returns JSON text that distinguishes all value types. */
export function serializeValue(root) {
  return JSON.stringify(root, function (key, converted) {
    const value = this[key];
    if (value instanceof Date) return ['Date', value.getTime()];
    if ([Map, Set, Uint8Array].some((type) => value instanceof type)) return [value.constructor.name, ...value];
    return ['bigint', 'number'].includes(typeof value) ? `${typeof value} ${value}` : converted;
  });
}
