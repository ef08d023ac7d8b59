// Builds the dashboard's elements, and updates them without disturbing the user.

/** @typedef {Node | string} Content */

export const formatCount = new Intl.NumberFormat('en-US', { maximumFractionDigits: 0 }).format;

/** @param {number} count @param {number} total */
export const formatFraction = (count, total) => `${formatCount(count)} of ${formatCount(total)}`;

/** @param {number} value */
export const formatNumber = (value) => (value < 10 ? String(Number(value.toPrecision(2))) : formatCount(value));

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][exponent]}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  if (durationMs < 1000) return `${formatNumber(durationMs)} ms`;
  if (durationMs < 120_000) return `${formatNumber(durationMs / 1000)} s`;
  if (durationMs < 7_200_000) return `${formatNumber(durationMs / 60_000)} min`;
  return `${formatNumber(durationMs / 3_600_000)} h`;
}

/**
 * Strings become text nodes, so names and error messages are never parsed as HTML.
 * @param {string} tag @param {object} properties @param {Content[]} children
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} text @param {'good' | 'warning' | 'bad'} level */
export const createState = (text, level) => createElement('span', { className: level }, text);

/** Returns a column that shows `field` as a bar relative to its maximum. @param {any[]} items @param {string} field */
export function createBarColumn(items, field) {
  const max = Math.max(1, ...items.map((item) => item[field]));
  return (/** @type {any} */ item) =>
    createElement(
      'span',
      { className: 'bar' },
      createElement('progress', { max, value: item[field] }),
      formatNumber(item[field]),
    );
}

/**
 * A long name may break anywhere, so that the figures beside it stay in view.
 * @param {string} tag @param {Content} content @param {string} heading
 */
function createCell(tag, content, heading) {
  const cell = createElement(tag, {}, content);
  cell.dataset.heading = heading;
  cell.classList.toggle('long', /\S{20}/.test(cell.textContent));
  return cell;
}

/**
 * `columns` maps each heading to the function that renders its cell. The first cell identifies a row.
 * @param {string} title @param {any[]} items @param {Record<string, (item: any) => Content>} columns
 * @param {{className?: string, totalCount?: number, emptyText?: string}} options
 */
export function createTable(title, items, columns, { className = '', totalCount = 0, emptyText = 'None' } = {}) {
  const headings = Object.keys(columns);
  /** @param {string} tag @param {Content[]} cells */
  const createRow = (tag, cells) =>
    createElement('tr', {}, ...cells.map((cell, index) => createCell(tag, cell, headings[index])));
  const rows = items.map((item) =>
    createRow(
      'td',
      Object.values(columns).map((renderCell) => renderCell(item)),
    ),
  );
  const content = rows.length
    ? createElement('table', {}, createRow('th', headings), ...rows)
    : createElement('p', {}, emptyText);
  return createElement(
    'section',
    { className },
    createElement(
      'h2',
      {},
      totalCount > items.length ? `${title} (${formatFraction(items.length, totalCount)})` : title,
    ),
    createElement('div', { className: 'rows' }, content),
  );
}

/** @param {string} title @param {Record<string, Content>} values @param {Content[]} notes */
export function createSummary(title, values, notes = []) {
  const entries = Object.entries(values).map(([label, value]) =>
    createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value)),
  );
  return createElement(
    'section',
    { className: 'wide' },
    createElement('h2', {}, title),
    createElement('dl', {}, ...entries),
    createElement('div', { className: 'rows reasons' }, ...notes.map((note) => createElement('p', {}, note))),
  );
}

/** @param {Node} node */
const getNodeKey = (node) => (node.nodeName === 'TR' ? `TR ${node.firstChild?.textContent}` : node.nodeName);

/**
 * Makes the children of `parent` equal to `expectedChildren`. It reuses nodes, which keeps focus, selection and scrolling.
 * @param {Element} parent @param {Node[]} expectedChildren
 */
export function patchChildren(parent, expectedChildren) {
  const unusedByKey = Map.groupBy(parent.childNodes, getNodeKey);
  const children = expectedChildren.map((expected) =>
    patchNode(unusedByKey.get(getNodeKey(expected))?.shift() ?? expected, expected),
  );
  for (const unused of [...unusedByKey.values()].flat()) unused.remove();
  for (const [index, child] of children.entries()) {
    if (parent.childNodes[index] !== child) parent.insertBefore(child, parent.childNodes[index] ?? null);
  }
}

/** @param {Node} node @param {Node} expected */
function patchNode(node, expected) {
  if (node.isEqualNode(expected)) return node;
  if (node instanceof Element && expected instanceof Element) {
    for (const name of node.getAttributeNames()) if (!expected.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of expected.attributes) node.setAttribute(name, value);
    patchChildren(node, [...expected.childNodes]);
  } else {
    node.nodeValue = expected.nodeValue;
  }
  return node;
}
