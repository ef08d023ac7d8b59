// Backreferences, word classes and strings in sets need case folding that CaseFolding.java cannot write into a pattern, so they
// match a copy of the text in which the characters that V8 folds incorrectly have another case. See journal/n41-unicode.md.
import { replaceMembers } from './collections.js';

const MAX_CACHED_CHARACTER_COUNT = 8192;
const ESCAPE = /\\./g;
const CASE_MODIFIER = /\(\?[ms-]*i[ms-]*:/;
/** The only characters outside ASCII that fold to a word character. */
const FOLDED_WORD_CHARACTERS = /[\u017f\u212a]/g;
const NOT_LATIN1 = /[^\0-\xff]/gv;
const EQUAL_PAIR = /^(.)\1$/isu;
const NativeRegExp = RegExp;
const { exec } = RegExp.prototype;
const getNativeSource = /** @type {() => string} */ (Object.getOwnPropertyDescriptor(RegExp.prototype, 'source')?.get);

/** @typedef {{characters: RegExp, hasModifier: boolean, text: string, foldedText: string, indexed: RegExp | null}} Folding */

/** @type {WeakMap<RegExp, Folding | null>} */
const foldingsByPattern = new WeakMap([[NOT_LATIN1, null]]);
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

/** Matches the folded text, which has the same length, and takes the captures from the original. @param {RegExp} pattern @param {Folding} folding */
function matchFoldedText(pattern, folding) {
  const { text, foldedText } = folding;
  if (folding.hasModifier) {
    const character = [...text].find((candidate) => !foldedText.includes(candidate));
    throw new RangeError(
      `handlers cannot fold the case of '${character}' in ${pattern}; use the flag i for the whole pattern`,
    );
  }
  folding.indexed ??= new NativeRegExp(getNativeSource.call(pattern), pattern.flags + (pattern.hasIndices ? '' : 'd'));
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
      if (!foldingsByPattern.has(this)) foldingsByPattern.set(this, findFolding(this));
      const folding = foldingsByPattern.get(this);
      if (!folding) return exec.call(this, input);
      const text = `${input}`;
      // A global search passes the same text for each match.
      if (folding.text !== text) {
        const foldedText = text.replace(folding.characters, foldCharacter);
        folding.foldedText = foldedText === text ? text : foldedText;
        folding.text = text;
      }
      return folding.foldedText === text ? exec.call(this, text) : matchFoldedText(this, folding);
    },
  });
}
