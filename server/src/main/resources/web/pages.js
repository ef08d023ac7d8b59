// Turns the responses of the HTTP API into the sections of a page.
import { renderCharts } from './charts.js';
import {
  createBarColumn,
  createElement,
  createState,
  createSummary,
  createTable,
  formatBytes,
  formatCount,
  formatDuration,
  formatFraction,
  formatNumber,
} from './elements.js';

export const MAX_SEARCH_RESULTS = 200;
const MAX_VALUE_LENGTH = 2000;
const MAX_LOG_LINES = 50;
const OPERATOR_NOTE = "Briefcases, messages and log lines need the operator's token.";
const WIDE = { className: 'wide' };

/** @param {any[]} items @param {string} field */
const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);
/** @param {any[]} items @param {string} field */
const sortByField = (items, field) => items.toSorted((first, second) => second[field] - first[field]);
/** @param {string} mailbox */
const createMailboxLink = (mailbox) => createElement('a', { href: `#${new URLSearchParams({ mailbox })}` }, mailbox);
/** @param {string} site */
const formatSite = (site) => site || 'no site';
/** @param {any} site */
const countDownNodes = (site) => site.nodeCount - site.upNodeCount;

/** Puts sites with nodes down first, and keeps the order of names otherwise. @param {any[]} sites */
const sortSites = (sites) => sites.toSorted((first, second) => countDownNodes(second) - countDownNodes(first));

/** @param {any[]} traffic */
function formatSources(traffic) {
  const total = sumField(traffic, 'messageCount');
  return sortByField(traffic, 'messageCount')
    .slice(0, 3)
    .map(({ site, messageCount }) => `${formatSite(site)} ${Math.round((100 * messageCount) / total)}%`)
    .join(', ');
}

/** @param {any} status @param {boolean} isStale */
function createHealth(status, isStale) {
  if (isStale) return createState('Unknown', 'warning');
  if (!status.healthy) return createState('Unhealthy', 'bad');
  const failed = status.machines.filter(({ state }) => state === 'down' || state === 'degraded');
  if (failed.length === 0) return createState('Healthy', 'good');
  return createState(
    failed.length === 1 ? `${failed[0].name} is ${failed[0].state}` : `${failed.length} machines have nodes down`,
    'warning',
  );
}

/** @param {any} status @param {boolean} isStale */
export function renderOverview(status, isStale) {
  const { sites, machines, hottest, lagging } = status;
  const totalRate = status.history.at(-1)?.messagesPerSecond ?? null;
  /** @param {string} total */
  const markPartial = (total) => (status.partial ? `≥ ${total}` : total);
  /** The shards without a leader may be those of any site or machine. @param {any} owner */
  const formatMailboxCount = (owner) => {
    return status.partial && owner.mailboxCount === 0 ? 'unknown' : markPartial(formatCount(owner.mailboxCount));
  };
  const emptyText = status.partial ? 'Unknown for the shards without a leader, and none elsewhere.' : undefined;
  const partialNote = 'The totals are partial: shards without a leader do not report their mailboxes.';
  return [
    createSummary(
      'Cluster',
      {
        Health: createHealth(status, isStale),
        'Nodes up': formatFraction(sumField(sites, 'upNodeCount'), sumField(sites, 'nodeCount')),
        Mailboxes: markPartial(formatCount(sumField(sites, 'mailboxCount'))),
        'Messages/s': totalRate === null ? '–' : markPartial(formatNumber(totalRate)),
        Backlog: markPartial(formatBytes(status.backlogBytes)),
        Moves: markPartial(formatCount(status.moveCount)),
        'Suspended groups': markPartial(formatCount(status.suspendedGroupCount)),
        'Dead letters': markPartial(formatCount(status.deadLetterCount)),
      },
      [
        ...(status.partial ? [createState(partialNote, 'warning')] : []),
        ...status.reasons.map((reason) => createState(reason, 'bad')),
      ],
    ),
    renderCharts(status.history),
    createTable(
      'Most lagging mailboxes',
      lagging,
      {
        Mailbox: (lag) => createMailboxLink(lag.mailbox),
        Group: (lag) => (lag.suspended ? createState(`${lag.group} (suspended)`, 'bad') : lag.group),
        'Oldest unhandled': (lag) => formatDuration(lag.oldestUnhandledAgeMs),
        Backlog: (lag) => formatCount(lag.backlog),
      },
      { emptyText: emptyText ?? 'No group reports a lag of a second or more.' },
    ),
    createTable(
      'Hottest mailboxes',
      hottest,
      {
        Mailbox: (hot) => createMailboxLink(hot.mailbox),
        'Messages/s': createBarColumn(hottest, 'messagesPerSecond'),
        'Runs at': (hot) => hot.site,
        'Traffic comes from': (hot) => formatSources(hot.traffic),
      },
      { emptyText },
    ),
    createTable(`Machines (${formatCount(machines.length)})`, machines, {
      Machine: (machine) => machine.name,
      State: ({ state }) => createState(state, { up: 'good', draining: 'warning' }[state] ?? 'bad'),
      Site: (machine) => machine.site,
      'Nodes up': (machine) => formatFraction(machine.upNodeCount, machine.nodeCount),
      Mailboxes: formatMailboxCount,
    }),
    createTable(`Sites (${formatCount(sites.length)})`, sortSites(sites), {
      Site: (site) => site.name,
      'Nodes up': (site) =>
        createState(formatFraction(site.upNodeCount, site.nodeCount), countDownNodes(site) ? 'bad' : 'good'),
      Mailboxes: formatMailboxCount,
      'Accepted messages/s':
        totalRate === null || status.partial ? () => '–' : createBarColumn(sites, 'messagesPerSecond'),
    }),
    createTable(
      'Suspended groups and other problems',
      status.problems,
      {
        Mailbox: (problem) => createMailboxLink(problem.mailbox),
        Group: (problem) => problem.group,
        Problem: (problem) => createState(problem.kind.toLowerCase().replaceAll('_', ' '), 'bad'),
        Detail: (problem) => createElement('pre', {}, problem.detail),
      },
      { ...WIDE, totalCount: status.problemCount, emptyText },
    ),
    createTable(
      'Moves in progress',
      status.moves,
      {
        Mailbox: (move) => createMailboxLink(move.mailbox),
        Destination: (move) => move.destinationSite || `shard ${move.destinationShardId}`,
        Phase: (move) => move.phase,
        Age: (move) => formatDuration(move.ageMs),
      },
      { ...WIDE, totalCount: status.moveCount, emptyText },
    ),
  ];
}

/** @param {unknown} params */
function formatValue(value) {
  const text = JSON.stringify(value);
  return text.length > MAX_VALUE_LENGTH ? `${text.slice(0, MAX_VALUE_LENGTH).replace(/\p{Surrogate}$/u, '')}…` : text;
}

/** @param {any} replay */
function formatReplay({ fromOffset, nextOffset, liveOffset, finished, gaps, error }) {
  return [
    finished ? `from offset ${fromOffset}` : `at offset ${nextOffset} of ${liveOffset}`,
    ...gaps.map((gap) => `offsets ${gap.fromOffset} to ${gap.beforeOffset - 1} are ${gap.reason}`),
    ...(error ? [`suspended: ${error.message}`] : []),
  ].join('; ');
}

/** @param {any[]} groups @param {any} contents the responses that need the operator's token */
function renderContents(groups, { log, history, briefcases }) {
  /** @param {string} text */
  const createText = (text) => createElement('pre', {}, text);
  /** @param {number} timeMs */
  const formatTime = (timeMs) => new Date(timeMs).toLocaleString();
  const gaps = (history.data?.gaps ?? []).filter((gap) => gap.reason !== 'notRetained');
  const gapText = gaps
    .map((gap) => `; offsets ${gap.fromOffset} to ${gap.beforeOffset - 1} are ${gap.reason}`)
    .join('');
  const lines = log.data?.lines ?? [];
  return [
    createTable(
      'Briefcases',
      groups.map((group, index) => ({ name: group.name, ...briefcases[index] })),
      {
        Group: ({ name }) => name,
        Briefcase: ({ data, failure }) => createText(failure ?? formatValue(data.briefcase)),
      },
      WIDE,
    ),
    createTable(
      `Latest messages${gapText}${history.data?.next ? '; earlier ones are not shown' : ''}`,
      (history.data?.messages ?? []).toReversed(),
      {
        Offset: (message) => formatCount(message.offset),
        Accepted: (message) => formatTime(message.acceptedAtMs),
        Sender: (message) => message.sender,
        Sequence: (message) => formatCount(message.sequence),
        Body: (message) => createText(formatValue(message.body)),
      },
      { ...WIDE, emptyText: history.failure },
    ),
    createTable(
      'Log lines',
      lines.slice(-MAX_LOG_LINES).toReversed(),
      {
        Line: (line) => formatCount(line.id - line.skippedIdCount),
        Time: (line) => formatTime(line.timeMs),
        Group: (line) => line.group,
        Text: (line) => createText(line.text),
      },
      { ...WIDE, totalCount: lines.length, emptyText: log.failure },
    ),
  ];
}

/** @param {any} mailbox */
export function renderMailbox(mailbox) {
  const timers = mailbox.groups.flatMap((group) => group.timers.map((timer) => ({ ...timer, group: group.name })));
  return [
    createSummary(`Mailbox ${mailbox.name}`, {
      Site: mailbox.site,
      Machine: mailbox.machine,
      Backlog: `${formatCount(mailbox.backlog)} (${formatBytes(mailbox.backlogBytes)})`,
      'Oldest unhandled': mailbox.backlog ? formatDuration(mailbox.oldestUnhandledAgeMs) : 'none',
      'Last message': mailbox.lastMessageAtMs ? new Date(mailbox.lastMessageAtMs).toLocaleString() : 'none',
      Outbox: formatCount(mailbox.outbox),
      'Dead letters': formatCount(mailbox.deadLetterCount),
      Epoch: mailbox.epoch,
      Move: mailbox.movePhase ?? 'none',
      Replicas: mailbox.replicas.map((replica) => replica.machine).join(', '),
      History: mailbox.history ? formatBytes(mailbox.history.byteCount) : 'none',
    }),
    createTable(
      'Groups',
      mailbox.groups,
      {
        Name: (group) => (group.shadow ? `${group.name} (shadow)` : group.name),
        State: ({ state }) => createState(state, state === 'suspended' ? 'bad' : 'good'),
        Replay: ({ replay }) => (replay ? formatReplay(replay) : ''),
        Backlog: (group) => formatCount(group.backlog),
        'Oldest unhandled': (group) => (group.backlog ? formatDuration(group.oldestUnhandledAgeMs) : ''),
        'Handler time': (group) => `${formatDuration(group.handlerTimeMs)} in ${formatCount(group.runCount)} runs`,
        Briefcase: (group) => formatBytes(group.briefcaseBytes),
        Code: (group) => createElement('code', {}, group.codeHash.slice(0, 12)),
        Params: (group) => createElement('pre', {}, group.params === null ? '' : formatValue(group.params)),
        Error: ({ error }) =>
          createElement('pre', {}, error ? `offset ${error.offset}: ${error.message}\n${error.stack}` : ''),
      },
      WIDE,
    ),
    ...(mailbox.contents
      ? renderContents(mailbox.groups, mailbox.contents)
      : [createTable('Contents', [], {}, { ...WIDE, emptyText: OPERATOR_NOTE })]),
    createTable(
      'Senders',
      mailbox.senders,
      {
        Name: (sender) => sender.name,
        Site: (sender) => formatSite(sender.site),
        'Last sequence': (sender) => formatCount(sender.lastSequence),
        'Recent messages': (sender) => formatCount(sender.recentMessageCount),
        Idle: (sender) => (sender.idleMinutes ? formatDuration(60_000 * sender.idleMinutes) : ''),
      },
      { totalCount: mailbox.channelCount },
    ),
    createTable(
      'Timers',
      timers,
      {
        Name: (timer) => timer.name,
        Group: (timer) => timer.group,
        Due: ({ dueInMs }) => (dueInMs < 0 ? `${formatDuration(-dueInMs)} ago` : `in ${formatDuration(dueInMs)}`),
        Period: (timer) => (timer.repeatMs ? formatDuration(timer.repeatMs) : ''),
      },
      { totalCount: sumField(mailbox.groups, 'timerCount') },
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

/** @param {string} glob @param {string[]} names */
export function renderSearch(glob, names) {
  const title = `${names.length === MAX_SEARCH_RESULTS ? `First ${names.length} matches` : 'Matches'} of ${glob}`;
  const emptyText = 'No mailbox matches. Names are case-sensitive and match from their start; * matches any text.';
  return [createTable(title, names, { Mailbox: createMailboxLink }, { ...WIDE, emptyText })];
}
