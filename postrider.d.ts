// The globals of `postrider run` and `postrider console`. The console's help() prints the declarations of this file.

// #region Mailboxes

/**
 * Creates a mailbox.
 * If the name exists, the call changes nothing and does not move the mailbox. It throws GROUP_CONFLICT if the given
 * groups, controller or retention are neither those of the creation nor the current ones.
 * @example createMailbox('rig/17', { site: 'site-0', groups: [{ group: limits, params: { maxCelsius: 85 } }] })
 */
declare function createMailbox(name: string, options?: MailboxOptions & CallOptions): void;

/**
 * Creates mailboxes in parallel.
 * Mailbox options in `options` are the defaults of each item.
 * @example createMailboxes([{ name: 'rig/0', site: 'site-0' }, { name: 'rig/1', site: 'site-1' }])
 */
declare function createMailboxes(
  mailboxes: Iterable<string | ({ name: string } & MailboxOptions)>,
  options?: MailboxOptions & CallOptions,
): void;

/**
 * Makes a send to a missing mailbox that matches `glob` create it with these options. The site `'sender'` stands for that of the first sender.
 * It replaces the template with the same glob, and outlives the script.
 * @example setMailboxTemplate('rig/*', { groups: limits, site: 'sender' })
 */
declare function setMailboxTemplate(glob: string, options?: MailboxOptions & CallOptions): void;

/** Removes the template with exactly this glob, if there is one. Its mailboxes stay. */
declare function removeMailboxTemplate(glob: string, options?: CallOptions): void;

/** Returns the templates in the order of their precedence, with the names of their groups. */
declare function listMailboxTemplates(options?: CallOptions): { glob: string; site: string | null; groups: string[] }[];

/**
 * Deletes mailboxes.
 * Unless `force` is set, it waits until accepted messages are handled and their effects delivered, and throws instead of
 * discarding a dead letter or an unread message.
 */
declare function deleteMailbox(selector: Selector, options?: { force?: boolean } & CallOptions): void;

/**
 * Describes the matching mailboxes, by default all.
 * Returns an empty array if nothing matches.
 */
declare function listMailboxes(selector?: Selector, options?: CallOptions): MailboxDescription[];

/** Describes a mailbox, or returns null for an unknown name. */
declare function describeMailbox(name: string, options?: CallOptions): MailboxDetails | null;

// #endregion
// #region Handler groups

/**
 * Checks handler code and gives it a name.
 * Handlers may use the definition's other members through `this`, imports, and the script's top-level constants, functions
 * and classes. All are shipped with the group and are read-only. The definition may also be the source text of an object.
 * @example defineGroup('counter', { createBriefcase: () => ({ count: 0 }), onMessage(message, ctx) { ctx.briefcase.count++; } })
 */
declare function defineGroup(name: string, definition: (GroupDefinition & ThisType<any>) | string): Group;

/**
 * Attaches groups, which start after the last accepted message.
 * The first group of a mailbox also gets the retained messages, including those that a subscriber has acknowledged.
 * Attaching the same group again changes nothing;
 * different code or params under an attached name throw GROUP_CONFLICT.
 * If retained messages were discarded after a subscriber acknowledged them, it throws MISSED_MESSAGES.
 * With `force` it attaches the group without them, and returns their numbers by mailbox name.
 * With `from`, they first replay the history. The call returns at once, and waitUntilHandled and getBriefcase await the replay.
 * If a part of that range is not retained, it throws MISSED_MESSAGES too, and `force` skips that part.
 * @example attachGroup('rig/*', limits, { params: { maxCelsius: 85 } })
 */
declare function attachGroup(selector: Selector, groups: Groups, options?: AttachOptions & ReplayOptions & { shadow?: boolean }): Record<string, number> | void;

/**
 * Replaces a group's code without missing a message. The old code first handles its backlog, unless it fails or `immediate` is set.
 * The briefcase, the timers and omitted options are kept. A suspended group retries with the new code.
 * With `from`, the new code builds a new briefcase from the history beside the old group, and takes over once it has caught up.
 * @example replaceGroup('rig/*', limits, { params: { maxCelsius: 95 }, from: 'start' })
 */
declare function replaceGroup(
  selector: Selector,
  group: Group,
  options?: AttachOptions & Pick<ReplayOptions, 'from' | 'force'> & { immediate?: boolean },
): Record<string, number> | void;

/**
 * Returns by mailbox name the effects that a replay or a shadow group has not delivered.
 * It awaits the replay. A group keeps only its latest effects, and counts the others in `droppedCount`.
 * @example listRecordedEffects('rig/*', 'trial')['rig/17'].effects
 */
declare function listRecordedEffects(selector: Selector, group: string | Group, options?: CallOptions): Record<string, RecordedEffects>;

/**
 * Replaces a group's params, and keeps its code and briefcase.
 * The params in `options` are the default of each item. They take over as the code of replaceGroup does.
 * @example setParams([{ name: 'rig/17', params: { maxCelsius: 60 } }], 'limits')
 */
declare function setParams(
  selector: string | Iterable<string | { name: string; params?: unknown }>,
  group: string | Group,
  options?: { params?: unknown; immediate?: boolean } & CallOptions,
): void;

/**
 * Detaches a group and returns its final briefcases by mailbox name.
 * The group first handles all that was accepted before. With `force` it stops at once, and the non-enumerable
 * `unhandledCount` and `unhandledCounts` (by mailbox name) say how many messages it left.
 */
declare function detachGroup(
  selector: Selector,
  group: string | Group,
  options?: { force?: boolean } & CallOptions,
): Record<string, any>;

/**
 * Makes a suspended group retry.
 * With `skip`, the failing message becomes a dead letter instead.
 */
declare function resumeGroup(selector: Selector, group: string | Group, options?: { skip?: boolean } & CallOptions): void;

/**
 * Sets or, with null, removes the controller of a scope.
 * The scope is `{}` for the cluster, `{site}` or `{mailbox}`, where a glob covers only the existing matches.
 * The definition replaces all hooks of the scope's previous controller.
 * @example setController({ site: 'site-2' }, { allowArrival: () => 'closed for maintenance' })
 */
declare function setController(
  scope: { site?: string; mailbox?: string },
  definition: (ControllerDefinition & ThisType<any>) | string | null,
  options?: CallOptions,
): void;

// #endregion
// #region Messages

/**
 * Sends one message and returns once it is acknowledged.
 * @example sendMessage('rig/17', { celsius: 91.5 })
 */
declare function sendMessage(mailbox: string, body: unknown, options?: CallOptions): void;

/**
 * Opens a pipelined sender.
 * A named sender fences the earlier instance of its name and continues its numbering.
 */
declare function openSender(nameOrOptions?: string | SenderOptions | null, options?: SenderOptions): Sender;

/**
 * Opens a durable cursor for reading a mailbox's messages.
 * A new subscription starts after the last accepted message; an existing one, after its last acknowledged offset.
 * The first subscription of a mailbox without a group also gets the retained messages.
 * `reader` is the name of a device token that may also open and acknowledge it.
 * With `exclusive`, it takes a selector, and leases each mailbox that matches now or later to one reader at a time.
 * @example openSubscription('alerts/*', 'workers', { exclusive: true }).poll()
 */
declare function openSubscription<Exclusive extends boolean = false>(
  mailbox: Selector,
  name: string,
  options?: { reader?: string; exclusive?: Exclusive } & CallOptions,
): Exclusive extends true ? ExclusiveSubscription : Subscription;

/**
 * Posts each further message to `url` as JSON, in order and at least once, with a stable Idempotency-Key header.
 * A glob also covers later mailboxes. For an existing sink, it changes `url` and `headers` and keeps the position.
 * @example createSink('alerts/*', 'pager', { url: 'https://pager.example/hook', headers: { Authorization: 'Bearer 123' } })
 */
declare function createSink(
  selector: Selector,
  name: string,
  options: { url: string; headers?: Record<string, string> } & CallOptions,
): void;

/** Returns the sinks and exclusive subscriptions that new mailboxes get. */
declare function listGlobSubscriptions(
  options?: CallOptions,
): { glob: string; name: string; owner: string; sinkOrigin: string | null }[];

/** Ends a sink, and discards the messages that it has yet to post. Throws NO_MATCH if it finds none, unless `allowEmpty`. */
declare function deleteSink(selector: Selector, name: string, options?: CallOptions): void;

/**
 * Starts or changes the history of mailboxes.
 * With null, it discards their history.
 * @example setRetention('rig/*', { maxAgeMs: 24 * 3600_000, maxBytes: 2 ** 30 })
 */
declare function setRetention(selector: Selector, retention: Retention | null, options?: CallOptions): void;

/**
 * Reads the history of a mailbox with retention.
 * The result has the messages oldest first, up to the newest acknowledged one, and names the offsets that are missing.
 * @example readMessages('rig/17', { limit: 200 }).messages
 */
declare function readMessages(mailbox: string, options?: HistoryQuery & CallOptions): MessageHistory;

// #endregion
// #region Device tokens

/**
 * Issues a token that is limited to some mailboxes.
 * Its `token` replaces the one in a copy of device.json, and cannot be read again.
 * @example issueToken('gateway-1', { send: 'rig/1*', subscribe: 'commands/1' })
 */
declare function issueToken(name: string, options: TokenPatterns & CallOptions): TokenInfo & { token: string };

/**
 * Issues many tokens at once.
 */
declare function issueTokens(
  specs: ({ name: string } & TokenPatterns)[],
  options?: CallOptions,
): (TokenInfo & { token: string })[];

/**
 * Lists the valid tokens, without their secrets.
 */
declare function listTokens(options?: CallOptions): TokenInfo[];

/**
 * Revokes the tokens with these names or ids for good.
 * The token in device.json has the name 'device'. It throws UNAVAILABLE if a node does not confirm the revocation.
 */
declare function revokeTokens(namesOrIds: string | string[], options?: CallOptions): { tokenCount: number };

// #endregion
// #region Results

/**
 * Waits until all accepted messages are handled and their effects delivered.
 * Returns the groups that have skipped an event. With `transitive`, it also waits for what the effects cause. A suspended
 * group throws GROUP_SUSPENDED and an undelivered effect DEAD_LETTERS, or with 'report' they are returned too.
 */
declare function waitUntilHandled(
  selector: Selector,
  options?: { transitive?: boolean; onSuspended?: 'throw' | 'report'; onUndelivered?: 'throw' | 'report' } & CallOptions,
): SuspendedGroup[];

/** Returns a group's committed briefcase. */
declare function getBriefcase(mailbox: string, group: string | Group, options?: CallOptions): any;

/** Returns a group's committed briefcases by mailbox name. */
declare function getBriefcases(selector: Selector, group: string | Group, options?: CallOptions): Record<string, any>;

/** Lists skipped messages and effects that could not be delivered. */
declare function listDeadLetters(selector: Selector, options?: CallOptions): DeadLetter[];

/** Lists the suspended groups with the message or event at which each has stopped. */
declare function listSuspendedGroups(selector: Selector, options?: CallOptions): Omit<DeadLetter, 'id' | 'inDoubt'>[];

/**
 * Hands skipped messages to their own groups again, repeats failed sends, and returns their count.
 * A send that is in doubt needs `force`.
 */
declare function replayDeadLetters(letters: DeadLetter[] | Selector, options?: { force?: boolean } & CallOptions): number;

/**
 * Deletes dead letters and returns their count.
 * With a selector, it deletes those that this script has listed, or all with `force`.
 */
declare function deleteDeadLetters(letters: DeadLetter[] | Selector, options?: { force?: boolean } & CallOptions): number;

// #endregion
// #region Placement

/** Lists the cluster's nodes. */
declare function listNodes(options?: CallOptions): NodeDescription[];

/**
 * Moves mailboxes and returns when the destination serves.
 * The result is one location for a name, and an array for a glob or an array of names.
 * @example moveMailbox('rig/17', { site: 'site-0' })
 */
declare function moveMailbox<S extends Selector>(
  selector: S,
  target: Target & CallOptions,
  options?: CallOptions,
): S extends `${string}*${string}` ? MoveResult[] : S extends string ? MoveResult : MoveResult[];

/** Moves each mailbox to its own target, in parallel. */
declare function moveMailboxes(moves: Iterable<{ name: string } & Target>, options?: CallOptions): MoveResult[];

/**
 * Plans the moves that put each mailbox at the live site that sends it most.
 * @example moveMailboxes(planMoves('rig/*', { maxMoves: 1000 }))
 */
declare function planMoves(selector: Selector, options?: { maxMoves?: number } & GainOptions & CallOptions): { name: string; site: string }[];

/**
 * Makes the cluster keep moving the selected mailboxes to the sites that send to them.
 * The policy replaces the previous one, covers future mailboxes and outlives the script. A null selector removes it.
 * @example setRebalancing('rig/*', { maxMovesPerMinute: 1000 })
 */
declare function setRebalancing(selector: Selector | null, options?: { maxMovesPerMinute?: number } & GainOptions & CallOptions): void;

/** Returns the rebalancing policy and what it has done, or null if there is none. */
declare function getRebalancing(options?: CallOptions): Rebalancing | null;

// #endregion
// #region Utilities

/**
 * Creates a mailbox that runs its groups without a cluster, with a virtual clock.
 * Every run is committed and its briefcase is loaded again. The clock starts at `nowMs`, by default 0.
 * @example createTestMailbox('rig/17', { groups: limits, params: { maxCelsius: 85 } }).send({ celsius: 91 })
 */
declare function createTestMailbox(
  name: string,
  options?: { groups?: Groups; site?: string; machine?: string; nowMs?: number } & GroupOptions,
): TestMailbox;

/** Writes test cases as a JUnit XML file. */
declare function writeJUnitReport(path: string, cases: Iterable<TestCase>): void;

/**
 * Reads a UTF-8 file.
 * A byte order mark is dropped and all line endings become LF.
 */
declare function readTextFile(path: string): string;

/**
 * Writes a UTF-8 file and creates its parent directories.
 * With `append`, the text follows the file's content.
 */
declare function writeTextFile(path: string, text: string, options?: { append?: boolean }): void;

/** Blocks the script while its senders continue. */
declare function sleep(ms: number): void;

/** Lists the functions, or describes one function or type. */
declare function help(topic?: string | Function): void;

// #endregion

/** Globs of the mailboxes to which a device may send or subscribe. */
interface TokenPatterns {
  send?: string | string[];
  subscribe?: string | string[];
}

/** A device token. Its `name` owns the device's senders and subscriptions. */
interface TokenInfo {
  id: string;
  name: string;
  send: string[];
  subscribe: string[];
  issuedAtMs: number;
}

/** The command-line arguments after the script's file name. */
declare const args: string[];

/** `warn`, `error` and `assert` print to standard error, the others to standard output. */
declare const console: {
  log(...values: unknown[]): void;
  info(...values: unknown[]): void;
  debug(...values: unknown[]): void;
  warn(...values: unknown[]): void;
  error(...values: unknown[]): void;
  assert(condition: unknown, ...values: unknown[]): void;
  table(rows: object, columns?: string[]): void;
};

/** Timers run only while the script awaits a promise or has reached its end. */
declare const setTimeout: (callback: (...values: any[]) => void, delayMs?: number, ...values: unknown[]) => number;

/** Cancels a timer that setTimeout returned. */
declare const clearTimeout: (timerId: number) => void;

/** A monotonic clock in milliseconds. */
declare const performance: { now(): number };

/** A mailbox name, a glob in which `*` matches any characters, or a collection of names or descriptions. */
type Selector = string | Iterable<string | { name: string }>;

/** One group or several, each optionally with its own options. */
type Groups = Group | ({ group: Group } & GroupOptions) | (Group | ({ group: Group } & GroupOptions))[];

/** Any live node that matches all given members. */
interface Target {
  site?: string;
  machine?: string;
  node?: string;
}

/** The options of every call that reaches the cluster. */
interface CallOptions {
  /** The call throws after this time without progress. Default: 60,000. */
  timeoutMs?: number;
  /** Whether a selector may match nothing. Default: it throws NO_MATCH. */
  allowEmpty?: boolean;
}

/** How an attached group runs. */
interface GroupOptions {
  /** What handlers see as `ctx.params`. Default: `{}`. */
  params?: unknown;
  /** What happens to a message after three failed attempts. Default: 'suspend'. */
  onError?: 'suspend' | 'deadLetter';
  /** The limit of one handler run. Default: the cluster's limit. */
  timeoutMs?: number;
  /** How long the mailbox waits for a sender that does not deliver, before timers expire with 'outage'. Default: 600,000. */
  maxLagMs?: number;
}

/** In attachGroup and replaceGroup, `timeoutMs` limits handler runs and `callTimeoutMs` limits the call. */
interface AttachOptions extends GroupOptions {
  callTimeoutMs?: number;
  allowEmpty?: boolean;
}

/** Where a group starts in the history of a mailbox with retention. */
interface ReplayOptions {
  /** `timeMs` is the least `acceptedAtMs`. */
  from?: 'start' | { offset: number } | { timeMs: number };
  /** What happens to the effects of replayed runs. Default: 'record'. */
  replayEffects?: 'record' | 'deliver';
  force?: boolean;
}

/** The effects of one group, oldest first. A send also has the `offset` and the `nowMs` of its run. */
interface RecordedEffects {
  effects: (TestEffect & { offset?: number; nowMs?: number })[];
  droppedCount: number;
}

/** A new mailbox. `params` and `onError` are the defaults of its `groups`. */
interface MailboxOptions extends Target, Pick<GroupOptions, 'params' | 'onError'> {
  /** With 'site', the mailbox survives the loss of any site, and each acknowledgement waits for a second one. */
  failureDomain?: 'machine' | 'site';
  groups?: Groups;
  controller?: (ControllerDefinition & ThisType<any>) | string;
  retention?: Retention;
}

/** The result of defineGroup. It is plain data, so it can be passed in params, messages and briefcases. */
interface Group {
  readonly name: string;
  readonly source: string;
}

/** The handlers of a group. A throw or a timeout rolls back the run's briefcase changes and effects. */
interface GroupDefinition {
  /** Runs once, at attach. Default: `{}`. */
  createBriefcase?(params: any): unknown;
  /** Runs once, at replaceGroup, and returns the new briefcase. */
  migrateBriefcase?(briefcase: any): unknown;
  /** Runs once, after createBriefcase. */
  onAttach?(ctx: HandlerContext): void;
  onMessage?(message: Message, ctx: HandlerContext): void;
  /** Runs once per expiration, across moves and crashes. */
  onTimer?(name: string, ctx: HandlerContext): void;
  /** Runs after a move. */
  onArrival?(ctx: HandlerContext): void;
  /** Runs after the owner restarted or changed without a move, before overdue timers. */
  onFailover?(ctx: HandlerContext): void;
  /** Runs once, at a detach or delete without `force`. */
  onDetach?(ctx: HandlerContext): void;
  [constantOrHelper: string]: any;
}

/** The `ctx` argument of handlers. Effects commit with the run; one that cannot be delivered becomes a dead letter. */
/** A failed run is rolled back and throws GROUP_SUSPENDED, unless its group has `onError: 'deadLetter'`. */
interface TestMailbox {
  /** Runs `onMessage` of every group. The default sender is 'test'. */
  send(body: unknown, options?: { sender?: string }): void;
  /** Advances the clock, and runs each timer at its due time. */
  advanceTime(durationMs: number): void;
  getNowMs(): number;
  getBriefcase(group: string | Group): any;
  /** Returns the effects since the previous call. They are recorded, not applied. */
  takeEffects(): TestEffect[];
  /** Changes `ctx.location` and runs `onArrival`. */
  move(target?: { site?: string; machine?: string }): void;
  /** Runs `onFailover`. */
  failOver(): void;
  attachGroup(groups: Groups, options?: GroupOptions): void;
  replaceGroup(group: Group, options?: GroupOptions): void;
  /** Runs `onDetach` and returns the final briefcase. */
  detachGroup(group: string | Group): any;
}
type TestEffect =
  | { type: 'send'; mailbox: string; body: any }
  | { type: 'log'; text: string }
  | ({ type: 'moveMailbox'; mailbox: string } & Target)
  | { type: 'createMailbox' | 'attachGroup'; mailbox: string; groups: string[] }
  | { type: 'detachGroup'; mailbox: string; group: string }
  | { type: 'deleteMailbox'; mailbox: string }
  | { type: 'deadLetter'; group: string; error: string };
type Uncertainty = 'busyCycle' | 'clientTimeout' | 'blockedClient' | 'queryLimit' | 'stalledRelay' | 'outage';
interface HandlerContext {
  briefcase: any;
  readonly params: any;
  readonly mailbox: string;
  /** The time of the event. */
  readonly nowMs: number;
  /** In `onTimer`, why the expiration may precede a delayed message. Otherwise, and for a certain expiration, `null`. */
  readonly uncertainty: Uncertainty | null;
  readonly location: Required<Target>;
  send(mailbox: string, body: unknown): void;
  setTimer(name: string, delayMs: number, options?: { repeat?: boolean; from?: 'event' | 'run' }): void;
  cancelTimer(name: string): void;
  log(...values: unknown[]): void;
  moveMailbox(target: Target): void;
  moveMailbox(mailbox: string, target: Target): void;
  createMailbox(name: string, options?: MailboxOptions): void;
  deleteMailbox(mailbox?: string, options?: { force?: boolean }): void;
  attachGroup(mailbox: string, groups: Groups, options?: GroupOptions): void;
  detachGroup(mailbox: string, group: string, options?: { force?: boolean }): void;
}

/** An accepted message. */
interface Message {
  body: any;
  sender: string;
  /** Counts from 1 for each sender and mailbox. */
  sequence: number;
  /** The position in the mailbox's order. Offsets increase, with gaps. */
  offset: number;
  acceptedAtMs: number;
  /** In a handler, the time that the sender has supplied, or the send time of a message that its mailbox has not awaited. */
  sentAtMs?: number;
}

interface SendOptions {
  /** When the device produced the message, as from `Date.now()`. The sender's first message to a mailbox must have it. */
  sentAtMs?: number;
}

/** A mailbox keeps a handled message until it is beyond either limit. At least one is required. */
interface Retention {
  maxAgeMs?: number;
  /** Counts bodies, senders' names and about 36 bytes for each message, before compression. */
  maxBytes?: number;
}

/** The conditions of a read, all of which a message must meet. */
interface HistoryQuery {
  fromOffset?: number;
  beforeOffset?: number;
  /** The least `acceptedAtMs`. */
  fromMs?: number;
  /** Exclusive. */
  toMs?: number;
  /** Keeps the first messages if `fromOffset` or `fromMs` is given, and otherwise the last. */
  limit?: number;
  /** Set in `next`. The read fails if the mailbox has been deleted and created again. */
  mailboxId?: number;
}

/** The result of readMessages. */
interface MessageHistory {
  messages: Message[];
  /** The offsets that may have had further matching messages. */
  gaps: { fromOffset: number; beforeOffset: number; reason: 'notRetained' | 'unreachable' | 'lost' | 'pending' }[];
  /** The query for the rest of the range, if `limit` has ended the read. */
  next: HistoryQuery | null;
}

/** Each hook returns true, or the reason for its veto. A missing hook allows the request. */
interface ControllerDefinition {
  allowCreate?(request: ControllerRequest): true | string;
  allowAttach?(request: ControllerRequest): true | string;
  allowMove?(request: ControllerRequest): true | string;
  allowArrival?(request: ControllerRequest): true | string;
  allowSender?(request: ControllerRequest): true | string;
  allowDetach?(request: ControllerRequest): true | string;
  allowDelete?(request: ControllerRequest): true | string;
  allowSubscribe?(request: ControllerRequest): true | string;
  [constantOrHelper: string]: any;
}

/** The argument of a controller's hook. */
interface ControllerRequest {
  mailbox: string;
  /** Except in allowMove and allowArrival. */
  location: Required<Target>;
  /** In allowAttach and allowDetach. */
  group: string;
  /** In allowDetach and allowDelete. */
  force: boolean;
  /** In allowSubscribe. */
  subscription: string;
  /** In allowSender. */
  sender: string;
  /** In allowMove and allowArrival. */
  from: Required<Target>;
  /** In allowMove and allowArrival. */
  to: Required<Target>;
}

/** A sender's `timeoutMs` also applies to its send, flush and close. */
interface SenderOptions extends CallOptions {
  /** The site to which planMoves attributes the sender's traffic. */
  site?: string;
}

/** The result of openSender. Each mailbox has its own buffer and sequence numbers. */
interface Sender {
  /** Blocks only while the mailbox's buffer is full. */
  send(mailbox: string, body: unknown, options?: SendOptions): void;
  /** Returns false instead of blocking. */
  trySend(mailbox: string, body: unknown, options?: SendOptions): boolean;
  /** Declares that no further message to the mailbox has an earlier `sentAtMs`, so that its timers can expire up to then. */
  promiseTime(mailbox: string, untilMs: number): void;
  /** Declares that the device continues with the named sender `successor`, which the mailbox's timers then await. */
  handOver(mailbox: string, successor: string): void;
  /** Waits until all messages are acknowledged. */
  flush(options?: CallOptions): void;
  /** Returns the last sequence number that the mailbox has saved, or 0. */
  getLastSequence(mailbox: string): number;
  /** Flushes, then releases the sender. */
  close(options?: CallOptions): void;
}

/** The result of openSubscription. The mailbox retains each message until it is acknowledged. */
interface Subscription {
  /** Returns the next messages, or an empty array after `timeoutMs` (default: 5,000). */
  poll(options?: { timeoutMs?: number } | number): Message[];
  /** Cumulative and inclusive. */
  acknowledge(offset: number): void;
  /** Keeps the cursor. */
  close(): void;
  delete(): void;
}

/** The result of openSubscription with `exclusive`. */
interface ExclusiveSubscription {
  /** Returns the next messages, in order for each mailbox, or an empty array after `timeoutMs` (default: 5,000). */
  poll(options?: { timeoutMs?: number } | number): LeasedMessage[];
  /** Cumulative for each mailbox. It throws LEASE_LOST for the mailboxes whose lease has ended. */
  acknowledge(messages: LeasedMessage | LeasedMessage[]): void;
  /** Keeps the cursors, and passes the leases to the other readers. */
  close(): void;
  /** A reader that is still open creates the cursors again. */
  delete(): void;
}

/** A message of an exclusive subscription. */
interface LeasedMessage extends Message {
  mailbox: string;
  leaseId: number;
}

/** An item of listNodes. */
interface NodeDescription {
  id: string;
  machine: string;
  site: string;
  region: string;
  state: 'up' | 'down' | 'draining' | 'retired';
}

/** Which moves are worthwhile. */
interface GainOptions {
  /** The least difference between the traffic of the new site and the current one, as a fraction of their sum. Default: 0.2. */
  minGain?: number;
}

/** The result of getRebalancing. The counts start again when the policy or the catalog's leader changes. */
interface Rebalancing {
  selector: string[];
  maxMovesPerMinute: number;
  minGain: number;
  moveCount: number;
  failureCount: number;
  lastFailure: string | null;
}

/** The location of a mailbox. Each move increases its epoch. */
interface MoveResult extends Required<Target> {
  name: string;
  epoch: number;
}

/** The state of a mailbox. Backlogs count unhandled events. */
interface MailboxDescription extends MoveResult {
  backlog: number;
  backlogBytes: number;
  /** The acknowledged messages that were discarded before the first group was attached. */
  missedMessageCount: number;
  /** The age of the oldest event that a group, a subscription or a future first group has yet to take; 0 without one. */
  oldestUnhandledAgeMs: number;
  /** When the last message was accepted. */
  lastMessageAtMs: number | null;
  groups: GroupDescription[];
  subscriptions: { name: string; nextOffset: number; backlog: number; sinkOrigin?: string }[];
  /** The number of committed effects that are not yet delivered. */
  outbox: number;
  deadLetterCount: number;
  channelCount: number;
  movePhase: 'queued' | 'reserving' | 'copying' | 'departing' | null;
  deleting: boolean;
  retention: Retention | null;
  /** The first retained offset, and the size of the retained messages that are no longer in the backlog. */
  history: { firstOffset: number; byteCount: number } | null;
  /** 'site' if the mailbox was created with that option. Otherwise it has the cluster's failure domain. */
  failureDomain: 'site' | null;
  replicas: Required<Target>[];
  /** The messages accepted in the last one to two minutes, by the senders' sites. */
  traffic: { site: string; messageCount: number }[];
}

/** The result of describeMailbox. */
interface MailboxDetails extends MailboxDescription {
  groups: GroupDetails[];
  /** The 100 busiest. `recentMessageCount` covers the last one to two minutes. */
  senders: { name: string; site: string; lastSequence: number; recentMessageCount: number; idleMinutes: number }[];
}

/** A group in the result of describeMailbox. */
interface GroupDetails extends GroupDescription {
  /** The params of the code that is running. */
  params: any;
  timerCount: number;
  /** The next 100. `dueInMs` is negative while an expiration waits, and `repeatMs` is 0 for a single one. */
  timers: { name: string; dueInMs: number; repeatMs: number }[];
  /** The last 16 since the last move or failover, with the values that `ctx` had. */
  uncertainExpirations: { name: string; nowMs: number; uncertainty: Uncertainty }[];
}

/** The state of an attached group. */
interface GroupDescription {
  name: string;
  state: 'active' | 'replaying' | 'suspended' | 'detaching';
  backlog: number;
  oldestUnhandledAgeMs: number;
  /** The runs since the last move or failover. */
  runCount: number;
  /** The time of those runs, estimated from a sample every 4 to 8 ms. */
  handlerTimeMs: number;
  /** The code that is running. */
  codeHash: string;
  /** The code of a replacement that waits behind the backlog, or is replaying. */
  pendingCodeHash: string | null;
  briefcaseBytes: number;
  error: HandlerError | null;
  shadow: boolean;
  /** Null unless the group, or its pending replacement, was given `from`. */
  replay: ReplayDescription | null;
}

/** The progress of a replay, which runs the events from `fromOffset` to just before `liveOffset`. */
interface ReplayDescription {
  fromOffset: number;
  nextOffset: number;
  liveOffset: number;
  finished: boolean;
  /** The ranges that it has skipped, and the one at which it waits or is suspended. */
  gaps: MessageHistory['gaps'];
  error: HandlerError | null;
}

/** Why the event at `offset`, or one of its effects, failed. */
interface HandlerError {
  offset: number;
  message: string;
  stack: string;
}

/** An item of waitUntilHandled's result: a group that is suspended or has dead letters. */
interface SuspendedGroup {
  mailbox: string;
  group: string;
  backlog: number;
  suspended: boolean;
  deadLetterCount: number;
  error: HandlerError;
}

/** An item of listDeadLetters. */
interface DeadLetter {
  mailbox: string;
  group: string;
  /** What failed, such as 'onMessage' or 'send alerts'. */
  subject: string;
  message: Message | null;
  error: HandlerError;
  /** Whether the effect may have applied, as after a forced recovery, or may still, as for a stalled delete. */
  inDoubt: boolean;
  id: string;
}

/** A case passes if `failure`, `error` and `skipped` are all absent, null, false or empty. */
interface TestCase {
  suite?: string;
  name: string;
  failure?: unknown;
  error?: unknown;
  skipped?: unknown;
  timeMs?: number;
}

/** What a failed call throws. */
interface PostriderError extends Error {
  code: string;
  retryable: boolean;
  outcome: 'notApplied' | 'unknown';
  /** Of a bulk call: mailbox names by outcome. Each array is a valid selector. */
  succeeded?: string[];
  failed?: string[];
  unknown?: string[];
  /** Of a bulk call: the reason for each name in `failed` and `unknown`. */
  errors?: Record<string, { code: string; message: string; retryable: boolean; outcome: 'notApplied' | 'unknown' }>;
  /** Of detachGroup and getBriefcases: the briefcase for each name in `succeeded`. */
  briefcases?: Record<string, any>;
}
