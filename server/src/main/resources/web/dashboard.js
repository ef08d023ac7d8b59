// Signs in, polls the current page's endpoint, and tracks the age of its data.
import { formatDuration, patchChildren } from './elements.js';
import { MAX_SEARCH_RESULTS, renderMailbox, renderOverview, renderSearch } from './pages.js';

const REFRESH_INTERVAL_MS = 2000;
/** A collection waits 2 s for a node that does not answer. */
const STALE_AFTER_MS = 6000;
const LATEST_MESSAGE_COUNT = 20;
const MAX_BRIEFCASE_BYTES = 256 << 10;
const REJECTED_TOKEN_TEXT = 'That is not the monitor or operator token of this cluster. Check that it is complete.';
const main = document.querySelector('main');
const notice = document.querySelector('#notice');
const ageLabel = document.querySelector('#age');
const loginForm = document.querySelector('#login');
/** Gives the token to a new tab of this origin, without storing it on disk. */
const tabChannel = new BroadcastChannel('token');

/**
 * @typedef {object} Page
 * @property {string} path
 * @property {Record<string, any>} query
 * @property {(data: any, isStale: boolean) => Node[]} render
 * @property {(data: any) => Promise<void>} [extend] adds the responses of further requests
 * @property {{data: any, receivedAtMs: number}} [response]
 * @property {string} [failure] why the last request failed
 * @property {boolean} [isStale]
 */

/** @type {Page | null} */
let currentPage = null;
let isPointerDown = false;
let isAwaitingToken = false;

/** @param {URLSearchParams} parameters @returns {Page} */
function selectPage(parameters) {
  const mailbox = parameters.get('mailbox');
  if (mailbox !== null) return { path: 'mailbox', query: { mailbox }, render: renderMailbox, extend: addContents };
  const text = parameters.get('glob');
  if (text === null) return { path: 'status', query: {}, render: renderOverview };
  const glob = text.includes('*') ? text : `${text}*`;
  return {
    path: 'mailboxes',
    query: { glob, limit: MAX_SEARCH_RESULTS },
    render: ({ names }) => renderSearch(glob, names),
  };
}

/** @param {Page} page @param {boolean} hasNewData */
function showPage(page, hasNewData) {
  const { response, failure } = page;
  if (!response) {
    notice.textContent = failure ?? '';
    if (failure !== undefined) ageLabel.textContent = '';
    return;
  }
  const elapsedMs = Math.max(0, Date.now() - response.receivedAtMs);
  const age = formatDuration(1000 * Math.max(1, Math.round((elapsedMs + (response.data.ageMs ?? 0)) / 1000)));
  const isStale = failure !== undefined || elapsedMs > STALE_AFTER_MS;
  ageLabel.textContent = `Updated ${age} ago`;
  notice.textContent = isStale ? `This data is ${age} old. ${failure ?? `Waiting for ${location.host}.`}` : '';
  if (!hasNewData && isStale === page.isStale) return;
  page.isStale = isStale;
  main.classList.toggle('stale', isStale);
  const focusedElement = document.activeElement;
  patchChildren(main, page.render(response.data, isStale));
  // A row that changes its position loses the focus.
  if (focusedElement !== document.activeElement) focusedElement?.focus({ preventScroll: true });
}

/** @param {number} delayMs */
const waitForDelay = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/** @param {Pick<Page, 'path' | 'query'>} page */
async function fetchPage(page) {
  try {
    const response = await fetch(`v1/${page.path}?${new URLSearchParams({ ...page.query, timeoutMs: 5000 })}`, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem('token')}` },
      signal: AbortSignal.timeout(20_000),
    });
    const data = await response.json();
    return { status: response.status, data, failure: response.ok ? undefined : data.error.message };
  } catch {
    return { failure: `${location.host} does not answer. Every other node serves this page too.` };
  }
}

/** Adds what only the operator's token may read. Each part is `{data, failure}`. @param {any} mailbox */
async function addContents(mailbox) {
  const query = { mailbox: mailbox.name };
  const log = await fetchPage({ path: 'log', query });
  if (log.status === 401 || log.status === 403) return;
  /** @param {any} group */
  const fetchBriefcase = (group) => {
    if (group.state === 'replaying') return { failure: 'Incomplete until the replay has finished.' };
    if (group.briefcaseBytes > MAX_BRIEFCASE_BYTES) return { failure: 'Too large for this page; use getBriefcase.' };
    return fetchPage({ path: 'briefcase', query: { ...query, group: group.name } });
  };
  const [history, ...briefcases] = await Promise.all([
    mailbox.retention
      ? fetchPage({ path: 'history', query: { ...query, limit: LATEST_MESSAGE_COUNT } })
      : { failure: 'The mailbox has no retention.' },
    ...mailbox.groups.map(fetchBriefcase),
  ]);
  mailbox.contents = { log, history, briefcases };
}

/** @param {Page} page */
async function pollPage(page) {
  while (page === currentPage) {
    const { status, data, failure } = await fetchPage(page);
    if (failure === undefined) await page.extend?.(data);
    const receivedAtMs = Date.now();
    // A link that moves between the press and the release would lose its click.
    while (isPointerDown && Date.now() - receivedAtMs < REFRESH_INTERVAL_MS) await waitForDelay(100);
    if (page !== currentPage) return;
    if (status === 401 || status === 403) return showLogin(REJECTED_TOKEN_TEXT);
    page.failure = failure;
    if (failure === undefined) page.response = { data, receivedAtMs };
    showPage(page, true);
    await waitForDelay(REFRESH_INTERVAL_MS);
    // Animation frames stop in a hidden tab, which then puts no load on the cluster.
    await new Promise(requestAnimationFrame);
  }
}

/** @param {string} message */
function showLogin(message) {
  sessionStorage.removeItem('token');
  currentPage = null;
  main.replaceChildren();
  ageLabel.textContent = '';
  notice.textContent = message;
  loginForm.hidden = false;
}

function openPage() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has('token')) {
    sessionStorage.setItem('token', parameters.get('token').trim());
    parameters.delete('token');
    history.replaceState(null, '', `#${parameters}`);
  }
  const token = sessionStorage.getItem('token') ?? '';
  isAwaitingToken = !token;
  if (!token) tabChannel.postMessage(null);
  if (!/^[0-9a-f]+$/.test(token)) return showLogin(token ? REJECTED_TOKEN_TEXT : '');
  loginForm.hidden = true;
  notice.textContent = '';
  ageLabel.textContent = 'Loading…';
  main.replaceChildren();
  currentPage = selectPage(parameters);
  pollPage(currentPage);
}

/** @param {string} token */
function useToken(token) {
  sessionStorage.setItem('token', token);
  openPage();
}

tabChannel.addEventListener('message', ({ data }) => {
  if (data === null && currentPage?.response) tabChannel.postMessage(sessionStorage.getItem('token'));
  else if (data !== null && isAwaitingToken) useToken(data);
});
loginForm.addEventListener('submit', (event) => {
  event.preventDefault();
  useToken(loginForm.elements.token.value.trim());
});
document.querySelector('#search').addEventListener('submit', (event) => {
  event.preventDefault();
  history.pushState(null, '', `#${new URLSearchParams(new FormData(event.target))}`);
  openPage();
});
for (const type of ['pointerdown', 'pointerup', 'pointercancel', 'contextmenu']) {
  addEventListener(type, () => {
    isPointerDown = type === 'pointerdown';
  });
}
const updateAge = () => currentPage && showPage(currentPage, false);
setInterval(updateAge, 1000);
document.addEventListener('visibilitychange', updateAge);
addEventListener('hashchange', openPage);
openPage();
