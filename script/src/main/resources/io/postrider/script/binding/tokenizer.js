// Splits valid source text into the tokens that escape-analysis.js reads.

const BLANK = /(?:\s|\/\/.*|\/\*[\s\S]*?\*\/)*/y;
const STRING = /(['"])(?:\\[\s\S]|(?!\1)[^\\])*\1/y;
/** From a backtick or a closing brace to the end of the template or its next expression. */
const TEMPLATE_PART = /[`}](?:\\[\s\S]|\$(?!\{)|[^\\`$])*(?:`|\$\{)/y;
const REGULAR_EXPRESSION = /\/(?:\\.|\[(?:\\.|[^\]\\\n])*\]|[^/\\[\n])+\/\w*/y;
const OTHER_TOKEN = /[\w$\u0080-\uffff]+|=>|\.\.\.|\+\+|--|\?\.(?!\d)|\S/y;
const OPERAND = /^(?:[\w$\]\u0080-\uffff]|\+\+|--)/;
const OPERATOR_KEYWORD = /^(?:case|delete|do|else|in|instanceof|new|of|return|throw|typeof|void|yield)$/;
const CONDITION_KEYWORD = /^(?:if|while|for)$/;

/** Stands for a tagged template, or for text that only a parser could split. The analysis reports it. */
const UNKNOWN_TOKEN = '`';

/**
 * A string becomes `0`, a regular expression `RegExp()`, and a template `0` with each expression in brackets. Optional
 * chaining becomes ordinary chaining.
 * @param {string} source @returns {string[]}
 */
export function tokenize(source) {
  /** @type {string[]} */
  const tokens = [];
  /** @type {('template' | 'condition' | 'other')[]} */
  const openBrackets = [];
  let position = 0;
  let followsOperand = false;
  /** @param {RegExp} pattern */
  const readText = (pattern) => {
    pattern.lastIndex = position;
    const text = pattern.exec(source)?.[0];
    position += text?.length ?? 0;
    return text;
  };
  for (readText(BLANK); position < source.length; readText(BLANK)) {
    const start = position;
    const character = source[position];
    const previous = tokens.at(-1) ?? '';
    const endsExpression = character === '}' && openBrackets.at(-1) === 'template';
    // A brace ends either a block or an operand.
    if ('/`'.includes(character) && previous === '}') return [...tokens, UNKNOWN_TOKEN];
    if (character === '`' || endsExpression) {
      if (endsExpression) openBrackets.pop();
      tokens.push(endsExpression ? ']' : followsOperand ? UNKNOWN_TOKEN : '0');
      followsOperand = readText(TEMPLATE_PART)?.endsWith('`') ?? false;
      if (!followsOperand) {
        openBrackets.push('template');
        tokens.push('[');
      }
    } else if (`'"`.includes(character)) {
      // It can be the key of an option.
      tokens.push(readText(STRING)?.slice(1, -1) === 'maxByteLength' ? 'maxByteLength' : '0');
      followsOperand = true;
    } else if (character === '/' && !followsOperand) {
      readText(REGULAR_EXPRESSION);
      tokens.push('RegExp', '(', ')');
      followsOperand = true;
    } else {
      const token = readText(OTHER_TOKEN) ?? '';
      const isCondition = token === '(' && CONDITION_KEYWORD.test(previous) && tokens.at(-2) !== '.';
      if ('({'.includes(token)) openBrackets.push(isCondition ? 'condition' : 'other');
      followsOperand = ')}'.includes(token)
        ? openBrackets.pop() !== 'condition'
        : OPERAND.test(token) && (previous === '.' || !OPERATOR_KEYWORD.test(token));
      if ('(['.includes(token) && previous === '.') tokens.pop();
      tokens.push(token === '?.' ? '.' : token);
    }
    if (position === start) return [...tokens, UNKNOWN_TOKEN];
  }
  return tokens;
}
