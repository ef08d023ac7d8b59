// The codecs' methods serve several subclasses. Code that V8 has compiled for only some of them is discarded when the first mailbox
// arrives with a briefcase, and is compiled again under that mailbox's load. See journal/measurements/moving-tail.md.
import { BodyDecoder } from './byte-pool.js';
import { Decoder } from './decoder.js';
import { Code, Definition } from './definitions.js';
import { Encoder } from './encoder.js';
import { MAX_DEPTH } from './format.js';
import { MAX_INLINE_BYTES } from './page-encoder.js';
import { output } from './protocol.js';
import { Slot, WHOLE_HEADER_BYTES } from './slot.js';

/** Above 256 bytes, and with more values than the size check visits. */
const MID_SIZED_COUNT = 64;

/** @param {number} elementCount */
function createSample(elementCount) {
  const numbers = Array.from({ length: elementCount }, (_, index) => -(2 ** 30) - index);
  const records = new Map(
    numbers.slice(0, 160).map((number, index) => [index, { first: number, last: index, name: 'name' }]),
  );
  return elementCount === 0
    ? { count: 1, numbers: [1], records }
    : { count: 1, time: 2 ** 40, level: 0.5, name: 'name', isSet: true, isClear: false, none: null, numbers, records };
}

/** Commits, loads, changes and commits a briefcase. @param {Definition} definition @param {number} elementCount */
function cycleBriefcase(definition, elementCount) {
  const source = new Slot(definition, '');
  source.briefcase = createSample(elementCount);
  source.isOpen = true;
  output.reset();
  source.commitBriefcase();
  source.closeBriefcase();
  const input = new BodyDecoder(output.bytes.slice(0, output.position));
  const slot = new Slot(definition, '');
  if (source.store === null) slot.encoded = input.bytes.slice(WHOLE_HEADER_BYTES);
  else slot.loadBriefcase(input);
  slot.openBriefcase();
  slot.countValues();
  const { numbers, records } = slot.briefcase;
  for (let index = 0; index < numbers.length; index += 7) numbers[index]++;
  for (const key of [0, 1, -1]) records.set(key, { ...records.get(key), last: 0 });
  slot.briefcase.count++;
  slot.mayExceedSizeLimit();
  slot.commitBriefcase();
  slot.closeBriefcase();
  slot.commitBriefcase();
}

/** Runs every codec class, and each path that only a busy mailbox takes, before any is compiled. */
export function collectTypeFeedback() {
  // V8 takes the buffer for a constant until it has been replaced.
  output.reserve(output.capacity + 1);
  const encoder = new Encoder(Number.POSITIVE_INFINITY, MAX_DEPTH);
  encoder.writeRoot('sample', createSample(2), null);
  const bytes = encoder.output.bytes.slice(0, encoder.output.position);
  new Decoder(bytes).decode(0, bytes.length);
  new BodyDecoder(bytes).decode(0, bytes.length);
  const definition = new Definition(new Code('', false, false), bytes, 0, 0);
  for (const elementCount of [0, MID_SIZED_COUNT, MAX_INLINE_BYTES / 4]) cycleBriefcase(definition, elementCount);
  output.reset();
}
