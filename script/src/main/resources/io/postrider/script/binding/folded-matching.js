// Backreferences, word classes and strings in sets need case folding that CaseFolding.java cannot write into a pattern, so they
// match a copy of the text in which the characters that V8 folds incorrectly have another case. See journal/bugs/n41-unicode.md.
import { NativeMap, replaceMembers } from './collections.js';

const MAX_CACHED_CHARACTER_COUNT = 8192;
/** The total length of the cached sources, each with the overhead of its entry. */
const MAX_CACHED_SOURCE_LENGTH = 1 << 20;
const ENTRY_OVERHEAD = 128;
const MAX_RETAINED_TEXT_COUNT = 64;
const ESCAPE = /\\./g;
const CASE_MODIFIER = /\(\?[ms-]*i[ms-]*:/;
/** The only characters outside ASCII that fold to a word character. */
const FOLDED_WORD_CHARACTERS = /[\u017f\u212a]/g;
const NOT_LATIN1 = /[\ud800-\udbff][\udc00-\udfff]|[\u0100-\uffff]/g;
const EQUAL_PAIR = /^(.)\1$/isu;
const NativeRegExp = RegExp;
const { exec } = RegExp.prototype;
const getNativeSource = /** @type {() => string} */ (Object.getOwnPropertyDescriptor(RegExp.prototype, 'source')?.get);

/** @typedef {{characters: RegExp, hasModifier: boolean, text: string, foldedText: string, indexed: RegExp | null}} Folding */

/** @type {Map<string, Folding | null>[]} By source, without and with the flag i. Each evaluation of a literal is another object. */
const foldingCaches = [new NativeMap(), new NativeMap()];
let cachedSourceLength = 0;
/** @type {Folding[]} A ring of the entries that retain their last text. */
const textOwners = [];
let textOwnerIndex = 0;
/** @type {Map<string, string>} */
const foldedCharacters = new Map();

/** @param {RegExp} pattern @returns {Folding | null} */
function findFolding({ source, ignoreCase }) {
  const hasModifier = CASE_MODIFIER.test(source);
  const escapes = ignoreCase || hasModifier ? (source.match(ESCAPE) ?? []).join('') : '';
  if (!/\\[1-9kqwWbB]/.test(escapes)) return null;
  const characters = /\\[1-9kq]/.test(escapes) ? NOT_LATIN1 : FOLDED_WORD_CHARACTERS;
  return { characters, hasModifier, text: '', foldedText: '', indexed: null };
}

/** @param {RegExp} pattern */
function getFolding(pattern) {
  const cache = foldingCaches[pattern.ignoreCase ? 1 : 0];
  const source = getNativeSource.call(pattern);
  let folding = cache.get(source);
  if (folding === undefined) {
    folding = findFolding(pattern);
    cachedSourceLength += source.length + ENTRY_OVERHEAD;
    if (cachedSourceLength > MAX_CACHED_SOURCE_LENGTH) {
      for (const fullCache of foldingCaches) fullCache.clear();
      cachedSourceLength = 0;
    }
    cache.set(source, folding);
  }
  return folding;
}

/** Releases the oldest retained text for that of `folding`. @param {Folding} folding */
function addTextOwner(folding) {
  const oldest = textOwners[textOwnerIndex];
  if (oldest !== undefined) {
    oldest.text = '';
    oldest.foldedText = '';
  }
  textOwners[textOwnerIndex] = folding;
  textOwnerIndex = (textOwnerIndex + 1) % MAX_RETAINED_TEXT_COUNT;
}

/** Matches the folded text, which has the same length, and takes the captures from the original. @param {RegExp} pattern @param {Folding} folding */
function matchFoldedText(pattern, folding) {
  const { text, foldedText } = folding;
  if (folding.hasModifier) {
    const character = [...text].find((candidate) => !foldedText.includes(candidate));
    throw new RangeError(
      `handlers cannot fold the case of '${character}' in ${pattern}; use the flag i for the whole pattern`,
    );
  }
  const flags = (pattern.hasIndices ? '' : 'd') + pattern.flags;
  if (folding.indexed?.flags !== flags) folding.indexed = new NativeRegExp(getNativeSource.call(pattern), flags);
  folding.indexed.lastIndex = pattern.lastIndex;
  const match = /** @type {any} */ (exec.call(folding.indexed, foldedText));
  if (pattern.global || pattern.sticky) pattern.lastIndex = folding.indexed.lastIndex;
  if (match === null) return null;
  const readRange = (/** @type {number[] | undefined} */ range) => range && text.slice(range[0], range[1]);
  for (const [index, range] of match.indices.entries()) match[index] = readRange(range);
  for (const name of Object.keys(match.groups ?? {})) match.groups[name] = readRange(match.indices.groups[name]);
  if (!pattern.hasIndices) delete match.indices;
  match.input = text;
  return match;
}

/** @param {(character: string) => string} listCases Returns all characters with the same case folding, in ascending order. */
export function replaceMatching(listCases) {
  /** @param {string} character */
  function foldCharacter(character) {
    let folded = foldedCharacters.get(character);
    if (folded === undefined) {
      const [first] = listCases(character);
      folded = exec.call(EQUAL_PAIR, character + first) === null ? first : character;
      if (foldedCharacters.size === MAX_CACHED_CHARACTER_COUNT) foldedCharacters.clear();
      foldedCharacters.set(character, folded);
    }
    return folded;
  }

  replaceMembers(RegExp.prototype, {
    exec(/** @type {any} */ input) {
      if (!this.unicode && !this.unicodeSets) return exec.call(this, input);
      const folding = getFolding(this);
      if (!folding) return exec.call(this, input);
      const text = `${input}`;
      // A global search passes the same text for each match.
      if (folding.text !== text) {
        if (folding.text === '') addTextOwner(folding);
        folding.characters.lastIndex = 0;
        const isAffected = exec.call(folding.characters, text) !== null;
        const foldedText = isAffected ? text.replace(folding.characters, foldCharacter) : text;
        folding.foldedText = foldedText === text ? text : foldedText;
        folding.text = text;
      }
      return folding.foldedText === text ? exec.call(this, text) : matchFoldedText(this, folding);
    },
  });
}
