import { assertEqual, assertMatches, findProjectError, formatScript, runProject } from './support.js';

const source = 'const decoder = new TextDecoder(); export const decode = (...bytes) => decoder.decode(Uint8Array.from(bytes), { stream: true });';
for (const [path, specifier] of [
  ['serial.js', './serial.js'],
  ['node_modules/serial/index.js', 'serial'],
]) {
  const createFiles = (/** @type {string} */ expression) => ({
    [path]: source,
    'main.js': formatScript(`import { decode } from '${specifier}'`, expression),
  });
  assertMatches(await findProjectError(createFiles('decode(65, 0xc2)')), /partial character in a module's TextDecoder/);
  assertEqual(await runProject(createFiles('decode(65, 0xc2) + decode(0xb0)')), ['A°', 'A°']);
  // Each run starts a stream, so it skips a byte order mark.
  assertEqual(await runProject(createFiles('decode(0xef, 0xbb, 0xbf, 65)')), ['A', 'A']);
}

const localDecoder = 'new TextDecoder().decode(Uint8Array.of(65, 0xc2), { stream: true })';
assertEqual(await runProject({ 'main.js': formatScript('', localDecoder) }), ['A', 'A']);
