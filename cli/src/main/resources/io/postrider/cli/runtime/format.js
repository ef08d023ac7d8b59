// Formats values for console.log, console.table and the interactive console.
(() => {
  'use strict';
  const LINE_WIDTH = 100;
  const MAX_ITEM_COUNT = 100;
  const MAX_DEPTH = 6;
  const MAX_CELL_WIDTH = 60;

  // JSON.stringify leaves DEL and the C1 controls, which a terminal would interpret.
  const escapeText = (text) =>
    JSON.stringify(text)
      .slice(1, -1)
      .replaceAll('\\"', '"')
      .replace(/[\x7f-\x9f]/g, (character) => `\\x${character.charCodeAt(0).toString(16)}`);
  const quoteText = (text) => `'${escapeText(text).replaceAll("'", "\\'")}'`;
  const formatKey = (key) => (/^[A-Za-z_$][\w$]*$/.test(key) ? key : quoteText(key));
  const isObject = (value) => typeof value === 'object' && value !== null;

  function formatItems(items, itemCount, formatItem) {
    const parts = Iterator.from(items).take(MAX_ITEM_COUNT).map(formatItem).toArray();
    if (itemCount > parts.length) parts.push(`... ${itemCount - parts.length} more items`);
    return parts;
  }

  function joinParts(opening, parts, closing, depth) {
    if (parts.length === 0) return opening + closing;
    const width = LINE_WIDTH - 2 * depth;
    const line = `${opening} ${parts.join(', ')} ${closing}`;
    if (line.length <= width && !line.includes('\n')) return line;
    const partWidth = Math.max(...parts.map((part) => part.length)) + 2;
    const partsPerLine = closing === ']' && partWidth <= 25 ? Math.floor(width / partWidth) : 1;
    const lines = [];
    for (let index = 0; index < parts.length; index += partsPerLine) {
      lines.push(parts.slice(index, index + partsPerLine).join(', '));
    }
    return `${opening}\n  ${lines.join(',\n').replaceAll('\n', '\n  ')}\n${closing}`;
  }

  function inspectObject(value, ancestors) {
    const inspectChild = (child) => inspectValue(child, [...ancestors, value]);
    const formatContainer = (opening, closing, items, itemCount, formatItem = inspectChild) =>
      joinParts(opening, formatItems(items, itemCount, formatItem), closing, ancestors.length);
    const typeName = Object.getPrototypeOf(value)?.constructor?.name ?? 'Object';
    if (ancestors.length > MAX_DEPTH) return `[${typeName}]`;
    if (Array.isArray(value)) return formatContainer('[', ']', value, value.length);
    if (ArrayBuffer.isView(value) && 'length' in value) {
      return formatContainer(`${typeName}(${value.length}) [`, ']', value, value.length);
    }
    if (value instanceof Set) return formatContainer(`Set(${value.size}) {`, '}', value, value.size);
    if (value instanceof Map) {
      return formatContainer(`Map(${value.size}) {`, '}', value, value.size, (pair) => pair.map(inspectChild).join(' => '));
    }
    const keys = Object.keys(value);
    let opening = typeName === 'Object' ? '{' : `${typeName} {`;
    if (value instanceof Error) {
      if ('cause' in value && !keys.includes('cause')) keys.push('cause');
      if (keys.length === 0) return formatStack(value);
      opening = `${formatStack(value)} {`;
    }
    return formatContainer(opening, '}', keys, keys.length, (key) => `${formatKey(key)}: ${inspectChild(value[key])}`);
  }

  function formatStack(error) {
    const lines = String(error.stack ?? error).split('\n');
    return lines.filter((line) => !line.startsWith('    at ') || !line.includes('<postrider>')).join('\n');
  }

  function inspectValue(value, ancestors = []) {
    if (typeof value === 'string') return quoteText(value);
    if (typeof value === 'bigint') return `${value}n`;
    if (typeof value === 'function') return `[Function: ${value.name || '(anonymous)'}]`;
    if (!isObject(value)) return Object.is(value, -0) ? '-0' : String(value);
    if (value instanceof Date) return value.toJSON() ?? 'Invalid Date';
    if (value instanceof RegExp) return String(value);
    return ancestors.includes(value) ? '[Circular]' : inspectObject(value, ancestors);
  }

  const formatText = (value) => (typeof value === 'string' ? value : inspectValue(value));
  const SPECIFIERS = {
    s: formatText,
    d: (value) => inspectValue(typeof value === 'bigint' ? value : Number(value)),
    i: parseInt,
    f: parseFloat,
    j: JSON.stringify,
    o: inspectValue,
    O: inspectValue,
  };

  function formatLine(...values) {
    if (values.length < 2 || typeof values[0] !== 'string') return values.map(formatText).join(' ');
    const remaining = values.slice(1);
    const text = values[0].replace(/%([%sdifjoO])/g, (specifier, letter) => {
      if (letter === '%') return '%';
      return remaining.length > 0 ? SPECIFIERS[letter](remaining.shift()) : specifier;
    });
    return [text, ...remaining.map(formatText)].join(' ');
  }

  const formatAssertion = (condition, ...values) => (condition ? '' : `Assertion failed: ${formatLine(...values)}`);

  function formatCell(value) {
    if (value === undefined) return '';
    const text = typeof value === 'string' ? escapeText(value) : inspectValue(value).replace(/\n\s*/g, ' ');
    return text.length > MAX_CELL_WIDTH && isObject(value) ? `${text.slice(0, MAX_CELL_WIDTH - 3)}...` : text;
  }

  function formatTable(data, columns) {
    if (!isObject(data)) return formatText(data);
    const entries = data instanceof Map ? [...data] : Object.entries(data instanceof Set ? [...data] : data);
    const records = entries.map(([, row]) => (isObject(row) && !(row instanceof Date) ? row : { value: row }));
    columns ??= [...new Set(records.flatMap(Object.keys))];
    const rows = records.map((record, index) => [entries[index][0], ...columns.map((column) => record[column])]);
    const cells = [['', ...columns], ...rows].map((row) => row.map(formatCell));
    const widths = cells[0].map((_, index) => cells.reduce((width, row) => Math.max(width, row[index].length), 0));
    const lines = cells.map((row) => `│ ${row.map((cell, index) => cell.padEnd(widths[index])).join(' │ ')} │`);
    const formatBorder = ([left, middle, right]) => left + widths.map((width) => '─'.repeat(width + 2)).join(middle) + right;
    return [formatBorder('┌┬┐'), lines[0], formatBorder('├┼┤'), ...lines.slice(1), formatBorder('└┴┘')].join('\n');
  }

  function summarizeMailbox({ name, site, machine, epoch, backlog, groups }) {
    const labels = groups.map((group) => (group.state === 'active' ? group.name : `${group.name} (${group.state})`));
    return { name, site, machine, epoch, backlog, groups: labels.join(', ') };
  }

  // Shows mailbox descriptions, and flat records that have equal keys, as a table.
  function formatResult(value) {
    if (!Array.isArray(value) || value.length === 0) return inspectValue(value);
    const isRecord = (row) => isObject(row) && Object.getPrototypeOf(row) === Object.prototype;
    const rows = Array.from(value.slice(0, MAX_ITEM_COUNT), (row) =>
      isRecord(row) && 'movePhase' in row && Array.isArray(row.groups) ? summarizeMailbox(row) : row,
    );
    const isTabular = rows.every(
      (row) => isRecord(row) && !Object.values(row).some(isObject) && `${Object.keys(row)}` === `${Object.keys(rows[0])}`,
    );
    if (!isTabular || Object.keys(rows[0]).length === 0) return inspectValue(value);
    return formatTable(rows) + (value.length > rows.length ? `\n... ${value.length - rows.length} more rows` : '');
  }

  // The per-mailbox members of a bulk error can be huge, and its message already summarizes them.
  function formatUncaught(error) {
    if (!(error instanceof Error) || error.outcome === undefined) return inspectValue(error);
    const { code, retryable, outcome } = error;
    return `${formatStack(error)}\n  ${inspectValue({ code, retryable, outcome })}`;
  }

  return { formatAssertion, formatLine, formatResult, formatTable, formatUncaught };
})();
