// Each message holds seeds. A seed selects an object of the briefcase and an operation, whose outcome is logged.
// The seed null logs the whole briefcase.
({
  phases: { idle: { limits: [1, 2] }, heating: new Map([[1, {}]]), bytes: Uint8Array.of(1, 2, 3) },
  createBriefcase: () => ({ object: {}, array: [], map: new Map(), set: new Set() }),
  onMessage({ body: seeds }, ctx) {
    for (const seed of seeds) {
      if (seed === null) return this.logObjectGraph(ctx);
      let state = seed;
      const draw = (count) => {
        state = (Math.imul(state, 1103515245) + 12345) | 0;
        return (state >>> 8) % Math.max(1, count);
      };
      try {
        ctx.log(String(this.applyOperation(ctx, draw)));
      } catch (error) {
        ctx.log(error.name);
      }
    }
  },
  logObjectGraph(ctx) {
    const ids = new Map([[ctx.briefcase, 0]]);
    const describe = (value) => (Object(value) !== value ? String(value) : `#${ids.get(value) ?? ids.set(value, ids.size).get(value)}`);
    for (const value of [...Object.values(this.phases), ctx.params.steps[0]]) describe(value);
    for (const object of ids.keys()) {
      const state = [Object.isExtensible(object), Object.isSealed(object), Object.isFrozen(object), object.length, object.byteOffset, object.unit];
      const members = object instanceof ArrayBuffer ? new Uint8Array(object) : [...this.listChildren(object), ...Object.keys(object)];
      ctx.log(Object.prototype.toString.call(object), state.map(describe).join(), Array.from(members, describe).join());
    }
  },
  listChildren(object) {
    if (ArrayBuffer.isView(object)) return [object.buffer];
    if (object instanceof Date) return [object.getTime()];
    return object instanceof Map || object instanceof Set ? [...object.entries()].flat() : Object.values(object);
  },
  /** Reads few entries, so that most pages stay encoded. */
  selectObject(root, draw) {
    let object = root;
    for (let depth = 1 + draw(3); depth > 0; depth--) {
      let child;
      if (object === root) child = root[['object', 'array', 'map', 'set'][draw(4)]];
      else if (object instanceof Map) child = draw(2) ? object.get(this.createKey(draw)) : object.keys().drop(draw(4)).next().value;
      else if (object instanceof Set) child = object.values().drop(draw(4)).next().value;
      else child = Array.isArray(object) ? object.at(draw(8) - 4) : object[this.createKey(draw)];
      if (typeof child === 'object' && child !== null) object = child;
    }
    return object;
  },
  createKey: (draw) => ['a', 'b', 'c', '7', 3, 'constructor', '\ud800', `key${draw(300)}`][draw(8)],
  createValue(ctx, draw) {
    const count = draw(3) ? draw(3) : 300;
    const entries = () => Array.from({ length: count }, (_, index) => [`key${index}`, { text: 'x'.repeat(60) }]);
    const choices = [
      () => draw(1000),
      () => 'y'.repeat(draw(3000)),
      () => undefined,
      () => Object.fromEntries(entries()),
      () => new Map(entries()),
      () => new Set(entries().flat()),
      () => entries(),
      () => new Float64Array(4 * count),
      () => new Date(draw(1000)),
      () => Object.assign(new RangeError('limit'), { code: count }),
      () => Object.create(null),
      () => [this.phases.idle, this.phases.idle.limits, this.phases.heating, this.phases.bytes.subarray(1), ctx.params.steps[0]][draw(5)],
    ];
    const other = this.selectObject(ctx.briefcase, draw);
    if (draw(4) > 0) return choices[draw(choices.length)]();
    return other instanceof Float64Array && draw(2) ? other.subarray(draw(2)) : other;
  },
  applyOperation(ctx, draw) {
    const target = this.selectObject(ctx.briefcase, draw);
    const value = this.createValue(ctx, draw);
    const key = this.createKey(draw);
    const anyKey = draw(3) ? key : this.createValue(ctx, draw);
    const length = Array.isArray(target) || ArrayBuffer.isView(target) ? target.length : 0;
    const choose = (...operations) => operations[draw(operations.length)]();
    if (draw(60) === 0) return typeof [Object.freeze, Object.seal, Object.preventExtensions][ArrayBuffer.isView(target) ? 2 : draw(3)](target);
    if (draw(25) === 0) return Reflect.set(ctx.briefcase, ['object', 'array', 'map', 'set'][draw(4)], Object(value) === value ? value : []);
    if (draw(20) === 0) return [target.unit === value, draw(4) ? Reflect.set(target, 'unit', value) : delete target.unit];
    if (target instanceof Date) return target.setTime(draw(1000));
    if (ArrayBuffer.isView(target)) return target[draw(length)]++;
    if (target instanceof Map || target instanceof Set) {
      const insert = () => (target instanceof Map ? target.set(anyKey, value) : target.add(value).add(anyKey)).size;
      return choose(
        insert,
        insert,
        () => target.has(anyKey),
        () => target.delete(anyKey),
        () => target.delete(target.keys().next().value),
        () => (draw(10) ? [...target.values()].indexOf(value) : target.clear()),
      );
    }
    if (Array.isArray(target)) {
      return choose(
        () => target.push(value, 'z'.repeat(2000)),
        () => target.unshift(value),
        () => typeof (draw(2) ? target.shift() : target.pop()),
        () => Object.keys(target.splice(draw(2 * length) - length, draw(30), value, key)),
        () => Reflect.set(target, draw(length + 3), value),
        () => delete target[draw(length)],
        () => Reflect.set(target, 'length', Math.max(0, length + draw(30) - 20)),
        () => [1, 2, 3, 4, 5].slice(draw(5)).map(() => target.indexOf(value)),
      );
    }
    return choose(
      () => Reflect.set(target, key, value),
      () => Reflect.set(target, key, value),
      () => delete target[key],
      () => [key in target, Object.hasOwn(target, key), target[key] === value],
      () => Object.keys(target).slice(-5),
    );
  },
})
