// The proxy answers only some unknown keys, so no probe tells it from data.
import { assertMatches, findProjectError, formatScript } from './support.js';

const files = {
  'limits.js': `export const LIMITS = new Proxy({ oven: 250 }, { get: (limits, name) => limits[String(name).split('/')[0]] });`,
  'main.js': formatScript(`import { LIMITS } from './limits.js'`, `LIMITS['oven/7']`),
};
assertMatches(await findProjectError(files), /^\[250,250\]$/);
