// A stored schema stays a constant when its first use fills a cache, as in z.lazy of zod 4 and z.enum of zod 3.
import { assertEqual, compileGroup, formatHandler, readResult } from './support.js';

const files = {
  'node_modules/schemas/index.js': `class Lazy {
      constructor(getter) { this.def = { getter }; Object.defineProperty(this, '_zod', { value: { def: this.def } }); }
      parse(value) { return (this.def._cachedInner ??= this.def.getter()).parse(value); }
    }
    class Enum {
      _def = { values: [0] };
      parse = (value) => (this._cache ??= new Set(this._def.values)).has(value);
    }
    export const ENUM = new Enum(), LAZY = new Lazy(() => new Enum());`,
};
for (const name of ['LAZY', 'ENUM']) {
  const group = await compileGroup(`import { ${name} } from 'schemas'`, formatHandler(`[(b.schema ??= ${name}).parse(0), b.schema === ${name}]`), files);
  const mailbox = createTestMailbox('m', { groups: group });
  assertEqual([name, ...readResult(mailbox), ...readResult(mailbox)], [name, true, true, true, true]);
}
