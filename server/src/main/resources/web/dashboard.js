const REFRESH_INTERVAL_MS = 2000;
const MAX_SEARCH_RESULTS = 200;
const main = document.querySelector('main');
const notice = document.querySelector('#notice');
const loginForm = document.querySelector('#login');
let refreshTimer;
let refreshCount = 0;

/** Strings become text nodes, so names and error messages are never parsed as HTML. */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const formatCount = new Intl.NumberFormat('en-US', { maximumFractionDigits: 0 }).format;
const formatFraction = (count, total) => `${formatCount(count)} of ${formatCount(total)}`;

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][exponent]}`;
}

const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);
const sortByField = (items, field) => items.toSorted((first, second) => second[field] - first[field]);
const createMailboxLink = (mailbox) => createElement('a', { href: `#${new URLSearchParams({ mailbox })}` }, mailbox);
const createState = (text, isGood) => createElement('span', { className: isGood ? 'good' : 'bad' }, text);
const formatSite = (site) => site || 'no site';
const countDownNodes = (site) => site.nodeCount - site.upNodeCount;

/** Puts sites with nodes down first. By traffic alone they would be the last of hundreds of rows. */
function sortSites(sites) {
  return sortByField(sites, 'messagesPerSecond').sort(
    (first, second) => countDownNodes(second) - countDownNodes(first),
  );
}

/** Returns a column that shows `field` as a bar relative to its maximum. */
function createBarColumn(items, field) {
  const max = Math.max(1, ...items.map((item) => item[field]));
  return (item) =>
    createElement('span', {}, createElement('progress', { max, value: item[field] }), formatCount(item[field]));
}

/** `columns` maps each heading to the function that renders its cell. */
function createTable(title, items, columns, className = '') {
  const createRow = (tag, cells) => createElement('tr', {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const rows = items.map((item) =>
    createRow(
      'td',
      Object.values(columns).map((renderCell) => renderCell(item)),
    ),
  );
  const content = rows.length
    ? createElement('table', {}, createRow('th', Object.keys(columns)), ...rows)
    : createElement('p', {}, 'None');
  return createElement(
    'section',
    { className },
    createElement('h2', {}, title),
    createElement('div', { className: 'rows' }, content),
  );
}

function createSummary(title, values, reasons = []) {
  const entries = Object.entries(values).map(([label, value]) =>
    createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value)),
  );
  return createElement(
    'section',
    { className: 'wide' },
    createElement('h2', {}, title),
    createElement('dl', {}, ...entries),
    createElement(
      'div',
      { className: 'rows reasons' },
      ...reasons.map((reason) => createElement('p', { className: 'bad' }, reason)),
    ),
  );
}

function formatSources(traffic) {
  const total = sumField(traffic, 'messageCount');
  return sortByField(traffic, 'messageCount')
    .slice(0, 3)
    .map(({ site, messageCount }) => `${formatSite(site)} ${Math.round((100 * messageCount) / total)}%`)
    .join(', ');
}

async function fetchJson(path, query = {}) {
  const response = await fetch(`v1/${path}?${new URLSearchParams({ ...query, timeoutMs: 5000 })}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem('token')}` },
    signal: AbortSignal.timeout(20_000),
  });
  if (response.status === 401 || response.status === 403) sessionStorage.removeItem('token');
  const result = await response.json();
  if (!response.ok) throw new Error(result.error.message);
  return result;
}

async function renderOverview() {
  const status = await fetchJson('status');
  const { sites, hottest, moves, moveCount } = status;
  const movesSuffix = moveCount > moves.length ? ` (${formatFraction(moves.length, moveCount)})` : '';
  return [
    createSummary(
      'Cluster',
      {
        Health: createState(status.healthy ? 'Healthy' : 'Unhealthy', status.healthy),
        'Nodes up': formatFraction(sumField(sites, 'upNodeCount'), sumField(sites, 'nodeCount')),
        Mailboxes: formatCount(sumField(sites, 'mailboxCount')),
        'Messages/s': formatCount(sumField(sites, 'messagesPerSecond')),
        Backlog: formatBytes(status.backlogBytes),
        Moves: formatCount(status.moveCount),
        'Suspended groups': formatCount(status.suspendedGroupCount),
        'Dead letters': formatCount(status.deadLetterCount),
      },
      status.reasons,
    ),
    createTable(`Sites (${formatCount(sites.length)})`, sortSites(sites), {
      Site: (site) => site.name,
      'Nodes up': (site) => createState(formatFraction(site.upNodeCount, site.nodeCount), countDownNodes(site) === 0),
      Mailboxes: (site) => formatCount(site.mailboxCount),
      'Accepted messages/s': createBarColumn(sites, 'messagesPerSecond'),
    }),
    createTable(`Moves in progress${movesSuffix}`, moves, {
      Mailbox: (move) => createMailboxLink(move.mailbox),
      Destination: (move) => move.destinationSite || `shard ${move.destinationShardId}`,
      Phase: (move) => move.phase,
      Age: (move) => `${formatCount(move.ageMs)} ms`,
    }),
    createTable(
      'Hottest mailboxes',
      hottest,
      {
        Mailbox: (hot) => createMailboxLink(hot.mailbox),
        'Messages/s': createBarColumn(hottest, 'messagesPerSecond'),
        'Runs at': (hot) => hot.site,
        'Traffic comes from': (hot) => formatSources(hot.traffic),
      },
      'wide',
    ),
    createTable(
      'Suspended groups and other problems',
      status.problems,
      {
        Mailbox: (problem) => createMailboxLink(problem.mailbox),
        Group: (problem) => problem.group,
        Problem: (problem) => createState(problem.kind.toLowerCase().replaceAll('_', ' '), false),
        Detail: (problem) => createElement('pre', {}, problem.detail),
      },
      'wide',
    ),
  ];
}

async function renderMailbox(name) {
  const mailbox = await fetchJson('mailbox', { mailbox: name });
  return [
    createSummary(`Mailbox ${mailbox.name}`, {
      Site: mailbox.site,
      Machine: mailbox.machine,
      Epoch: mailbox.epoch,
      Move: mailbox.movePhase ?? 'none',
      Backlog: `${formatCount(mailbox.backlog)} (${formatBytes(mailbox.backlogBytes)})`,
      Channels: formatCount(mailbox.channelCount),
      Outbox: formatCount(mailbox.outbox),
      'Dead letters': formatCount(mailbox.deadLetterCount),
      Replicas: mailbox.replicas.map((replica) => replica.machine).join(', '),
    }),
    createTable(
      'Groups',
      mailbox.groups,
      {
        Name: (group) => group.name,
        State: (group) => createState(group.state, group.state !== 'suspended'),
        Backlog: (group) => formatCount(group.backlog),
        Briefcase: (group) => formatBytes(group.briefcaseBytes),
        Code: (group) => createElement('code', {}, group.codeHash.slice(0, 12)),
        Error: ({ error }) =>
          createElement('pre', {}, error ? `offset ${error.offset}: ${error.message}\n${error.stack}` : ''),
      },
      'wide',
    ),
    createTable('Traffic in the last one to two minutes', sortByField(mailbox.traffic, 'messageCount'), {
      'Sending site': (source) => formatSite(source.site),
      Messages: createBarColumn(mailbox.traffic, 'messageCount'),
    }),
    createTable('Subscriptions', mailbox.subscriptions, {
      Name: (subscription) => subscription.name,
      'Next offset': (subscription) => formatCount(subscription.nextOffset),
      Backlog: (subscription) => formatCount(subscription.backlog),
    }),
  ];
}

async function renderSearch(text) {
  const glob = text.includes('*') ? text : `${text}*`;
  const { names } = await fetchJson('mailboxes', { glob, limit: MAX_SEARCH_RESULTS });
  const title = `${names.length === MAX_SEARCH_RESULTS ? `First ${names.length} matches` : 'Matches'} of ${glob}`;
  return [createTable(title, names, { Mailbox: createMailboxLink }, 'wide')];
}

function renderPage(parameters) {
  if (!sessionStorage.getItem('token')) return [];
  if (parameters.has('mailbox')) return renderMailbox(parameters.get('mailbox'));
  return parameters.has('glob') ? renderSearch(parameters.get('glob')) : renderOverview();
}

function replaceSections(sections) {
  const scrollOffsets = [...main.querySelectorAll('.rows')].map((rows) => rows.scrollTop);
  main.replaceChildren(...sections);
  for (const [index, rows] of main.querySelectorAll('.rows').entries()) rows.scrollTop = scrollOffsets[index] ?? 0;
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  const refreshIndex = ++refreshCount;
  const parameters = new URLSearchParams(location.hash.slice(1));
  try {
    const sections = await renderPage(parameters);
    if (refreshIndex !== refreshCount) return;
    // Replacing the page would end a selection that the user is about to copy.
    if (getSelection().isCollapsed || !main.hasChildNodes()) replaceSections(sections);
    notice.textContent = '';
  } catch (error) {
    if (refreshIndex !== refreshCount) return;
    notice.textContent = `Not updated: ${error.message}`;
  }
  loginForm.hidden = sessionStorage.getItem('token') !== null;
  if (loginForm.hidden && !parameters.has('glob')) {
    // Animation frames stop in a hidden tab, which then puts no load on the cluster.
    refreshTimer = setTimeout(() => requestAnimationFrame(refreshPage), REFRESH_INTERVAL_MS);
  }
}

function openPage() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has('token')) {
    sessionStorage.setItem('token', parameters.get('token'));
    parameters.delete('token');
    history.replaceState(null, '', `#${parameters}`);
  }
  main.replaceChildren();
  refreshPage();
}

loginForm.addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', loginForm.elements.token.value.trim());
  openPage();
});
document.querySelector('#search').addEventListener('submit', (event) => {
  event.preventDefault();
  location.hash = new URLSearchParams(new FormData(event.target));
});
addEventListener('hashchange', openPage);
openPage();
