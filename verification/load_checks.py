"""Checks of the senders, subscribers, readers, movers and traced groups."""

from collections import Counter, defaultdict
from itertools import pairwise, product

from history import Watermark, group_by

MODULUS = 2147483647
MULTIPLIER = 48271
FAILURE_PERIOD = 97
TIMER_PERIOD_MS = 400
EXPECTED_PERMANENT_ERRORS = {("open", "SENDER_FENCED"), ("flush", "SENDER_FENCED")}
REQUIRED_OPERATIONS = """flush move read replace delete acknowledge listDeadLetters logs status readIdle readHttp
    probeControllers probeLimits probeEffects probeSuspension probePlans probeOutcomes probeHttp probeLatePlans
    rereadOutcomes attach detach create exists describe sendMessage repeatIdleRequest probeCommitTiming probeCleanup
    probeFaultyHandlers heartbeats readWatchdogs""".split()


def identify_message(message):
    return message["offset"], message["sender"], message["sequence"], message["body"]


def is_tick(run):
    return run.get("timer", "").startswith("tick-")


def list_expected_instances(history):
    """Returns, by mailbox and sender, the instance that sent each saved message, from the senders' records alone."""
    channels = {}
    for (mailbox, sender), opens in group_by(history.calls["open"], "mailbox", "sender").items():
        instances = channels[mailbox, sender] = []
        for earlier, later in pairwise(opens):
            instances += [earlier["instance"]] * (later["result"] - earlier["result"])
    return channels


def check_completion(history):
    for sink in history.settings["sinks"]:
        if [message["body"] for message in history.deliveries[sink][-1:]] != [{"kind": "end"}]:
            yield f"the last message of {sink} is not the end marker"
    for operation in REQUIRED_OPERATIONS:
        if not history.calls[operation]:
            yield f"no {operation} call succeeded"
    final_reads = {(call["mailbox"], call["group"]) for call in history.calls["read"] if call["isFinal"]}
    sources = history.settings["sources"]
    for key in {*product(sources, ("main", "tally")), (history.settings["hot"], "tally")} - final_reads:
        yield f"{key} has no final read"
    for group, mailboxes in {"main": sources, "rejecting": sources[::4], "suspending": sources[1::4]}.items():
        for key in set(product(mailboxes, [group])) - history.traces.keys():
            yield f"{key} reported no run"


def check_errors(history):
    for call in history.failures:
        key = call["operation"], call["error"]["code"]
        is_deleted = key == ("move", "MAILBOX_NOT_FOUND") and call["mailbox"].endswith("/temporary")
        if not (call["error"]["retryable"] or key in EXPECTED_PERMANENT_ERRORS or is_deleted):
            yield f"unexpected permanent error: {call}"


def check_sender_restarts(history):
    sent, acknowledged = {}, {}
    for operation, sequences in (("send", sent), ("flush", acknowledged)):
        for call in history.calls[operation]:
            for mailbox, sequence in call["lastSequences"].items():
                sequences[mailbox, call["sender"], call["instance"]] = sequence
    for channel, opens in group_by(history.calls["open"], "mailbox", "sender").items():
        if opens[0]["result"] != 0:
            yield f"a new channel does not start at 0: {opens[0]}"
        for earlier, later in pairwise(opens):
            key = (*channel, earlier["instance"])
            minimum, maximum = acknowledged.get(key, earlier["result"]), sent.get(key, earlier["result"])
            if not minimum <= later["result"] <= maximum:
                yield f"{key} sent up to {maximum} with acknowledgements up to {minimum}, but then: {later}"


def check_message_order(history):
    channels = list_expected_instances(history)
    for mailbox in history.settings["sources"]:
        runs = history.get_runs(mailbox, "main", "message")
        if any(earlier["offset"] >= later["offset"] for earlier, later in pairwise(runs)):
            yield f"the offsets of {mailbox} do not increase"
        by_sender = group_by(runs, "sender")
        for sender in {*by_sender, *history.sent[mailbox]}:
            actual = [(run["sequence"], run["body"]["index"], run["body"]["instance"]) for run in by_sender[sender]]
            instances = channels.get((mailbox, sender), [])
            expected = [(index, index, instance) for index, instance in enumerate(instances, 1)]
            if actual != expected:
                difference = next((pair for pair in zip(actual, expected) if pair[0] != pair[1]), None)
                yield f"{mailbox} handled {len(actual)} of {len(expected)} messages of {sender}; {difference=}"


def check_commits(history):
    for key, runs in history.traces.items():
        chain = 0
        for run_count, run in enumerate(runs, 1):
            chain = (chain * MULTIPLIER + run["nonce"]) % MODULUS
            if (run["runCount"], run["chain"], run["relayedFrom"]) != (run_count, chain, key[0]):
                yield f"expected run {run_count} with chain {chain}, but received {run}"
                break
        lifecycle = [(index, run["kind"]) for index, run in enumerate(runs) if run["kind"] in ("attach", "detach")]
        if lifecycle != [(0, "attach"), (len(runs) - 1, "detach")]:
            yield f"{key} has {len(runs)} runs, with the lifecycle handlers at {lifecycle}"
    for call in history.calls["detach"]:
        runs = history.traces.get((call["mailbox"], call["group"]), [{}])
        if not call["result"].items() <= runs[-1].items():
            yield f"the last run is {runs[-1]}, but: {call}"


def check_tallies(history):
    channels = list_expected_instances(history)
    reads = group_by((call for call in history.calls["read"] if call["group"] == "tally"), "mailbox")
    for (mailbox, sender), instances in channels.items():
        digests = [0]
        for index, instance in enumerate(instances, 1):
            digests.append((digests[-1] * MULTIPLIER + instance * 1000003 + index * 8) % MODULUS)
        for call in reads[mailbox]:
            state = call["result"]["senders"].get(sender, {"count": 0, "digest": 0})
            minimum, maximum = history.get_bounds(mailbox, call).get(sender, (0, 0))
            if not (minimum if call["waits"] else 0) <= state["count"] <= min(maximum, len(instances)):
                yield f"{mailbox} counted {state} of {sender} at {call['endMs']}; expected {minimum} to {maximum}"
            elif state["digest"] != digests[state["count"]]:
                yield f"{mailbox} has the wrong digest {state} of {sender} at {call['endMs']}"
    hot = history.settings["hot"]
    for actual in (call["result"]["bucketCounts"] for call in reads[hot] if call["isFinal"]):
        sequences = (index + 1 for sender in history.sent[hot] for index in range(len(channels[hot, sender])))
        expected = Counter(sequence // 50 % 8000 for sequence in sequences)
        if actual != [expected[index] for index in range(8000)]:
            yield f"the buckets of {hot} differ from its messages"


def check_reads(history):
    observations = defaultdict(list)
    for poll in history.calls["poll"]:
        for body in (message["body"] for message in poll["result"] if "runCount" in message["body"]):
            observations[body["mailbox"], body["group"]].append((poll["endMs"], body["runCount"]))
    for (mailbox, group), reads in group_by(history.calls["read"], "mailbox", "group").items():
        counter = "count" if group == "tally" else "runCount"
        points = [(call["endMs"], call["result"][counter]) for call in reads]
        observed = Watermark(observations[mailbox, group] + points)
        final_nonces = next((call["result"].get("nonces") for call in reads if call["isFinal"]), [])
        for call in reads:
            result = call["result"]
            minimum = observed.get_value_before(call["startMs"])
            if result[counter] < minimum:
                yield f"stale read after a client observed {counter} {minimum}: {call}"
            if group == "tally":
                end_index = result["nonceCount"]
                is_committed = final_nonces[end_index - len(result["nonces"]) : end_index] == result["nonces"]
            else:
                runs = history.traces.get((mailbox, group), [])[result[counter] - 1 : result[counter]]
                is_committed = any(result.items() <= run.items() for run in runs)
            if not is_committed:
                yield f"read of a state that did not commit: {call}"


def check_live_groups(history):
    """Attach, replace and detach each take effect at one position, which lies within the call's interval."""
    messages = {mailbox: history.get_runs(mailbox, "main", "message") for mailbox in history.settings["sources"]}
    indices = {(mailbox, run["offset"]): index for mailbox in messages for index, run in enumerate(messages[mailbox])}
    operations = ("attach", "replace", "detach")
    attempts = [call for call in history.failures if call["operation"] in operations]
    calls = group_by(attempts + [call for name in operations for call in history.calls[name]], "group", "operation")
    for mailbox, group in group_by(history.calls["attach"], "mailbox", "group"):
        versions = [(run["version"], run["migrationCount"]) for run in history.traces.get((mailbox, group), [])]
        if versions != sorted(versions) or set(versions) != {(1, 0), (2, 1)}:
            yield f"{group} of {mailbox} was not replaced exactly once"
        runs = history.get_runs(mailbox, group, "message")
        intervals = []
        for operation in operations:
            call = {"startMs": calls[group, operation][0]["startMs"], "endMs": calls[group, operation][-1]["endMs"]}
            intervals.append([sum(column) for column in zip(*history.get_bounds(mailbox, call).values())])
        first = indices.get((mailbox, runs[0]["offset"]), 0) if runs else intervals[-1][0]
        expected = messages[mailbox][first : first + len(runs)]
        if list(map(identify_message, runs)) != list(map(identify_message, expected)):
            yield f"{group} did not handle a contiguous range of the messages of {mailbox}"
        positions = first, first + sum(run["version"] == 1 for run in runs), first + len(runs)
        for operation, position, (minimum, maximum) in zip(operations, positions, intervals):
            if not minimum <= position <= maximum:
                yield f"{operation} of {group} applied after {position} messages; expected {minimum} to {maximum}"


def check_failing_handlers(history):
    letters = [letter for call in history.calls["listDeadLetters"] for letter in call["result"]]
    by_group = group_by(letters, "mailbox", "group")
    for mailbox, group in [key for key in history.traces if key[1] in ("rejecting", "suspending")]:
        messages = history.get_runs(mailbox, "main", "message")
        rejected = [letter["message"] for letter in by_group.pop((mailbox, group), [])]
        for actual, is_failing in ((rejected, True), (history.get_runs(mailbox, group, "message"), False)):
            expected = [run for run in messages if (run["sequence"] % FAILURE_PERIOD == 0) == is_failing]
            if list(map(identify_message, actual)) != list(map(identify_message, expected)):
                yield f"{group} of {mailbox} has {len(actual)} messages with {is_failing=}; expected {len(expected)}"
    for letter in (letter for remaining in by_group.values() for letter in remaining):
        if not letter["subject"].startswith("move"):
            yield f"unexpected dead letter: {letter}"


def check_timers(history):
    final_reads = {
        call["mailbox"]: call for call in history.calls["read"] if call["isFinal"] and call["group"] == "main"
    }
    for mailbox, final_read in final_reads.items():
        tick_count, last_tick_run, is_armed = 0, 0, False
        for run in history.traces.get((mailbox, "main"), []):
            if run["kind"] == "message":
                is_armed = run["sequence"] % 2 == 1
            elif run.get("timer") == "watchdog":
                if not is_armed:
                    yield f"a cancelled or expired timer fired: {run}"
                is_armed = False
            elif is_tick(run):
                tick_count, last_tick_run = tick_count + 1, run["runCount"]
                if run["timer"] != f"tick-{tick_count}":
                    yield f"expected tick-{tick_count}, but received {run}"
        if last_tick_run <= final_read["result"]["runCount"]:
            yield f"the timer of {mailbox} stopped after tick-{tick_count}"


def get_run_time_ms(run):
    """In a history from before event times, nowMs is the time of the run."""
    return run.get("runAtMs", run["nowMs"])


def check_repeating_timers(history):
    for call in (call for call in history.calls["read"] if call["isFinal"] and call["group"] == "main"):
        runs = [run for run in history.get_runs(call["mailbox"], "main", "timer") if run["timer"] == "periodic"]
        if not runs or runs[-1]["runCount"] <= call["result"]["runCount"]:
            yield f"the repeating timer of {call['mailbox']} stopped after {len(runs)} expirations"
        # A late expiration may be close to the next, but three span a whole period on any clock.
        for first, third in zip(runs, runs[2:]):
            if abs(third["nowMs"] - first["nowMs"]) < TIMER_PERIOD_MS:
                yield f"three expirations within one period: {first} to {third}"
        # nowMs is the due time, which an early expiration would have too.
        for run in [] if history.calls["clockSkew"] else runs:
            if run["nowMs"] - get_run_time_ms(run) > TIMER_PERIOD_MS:
                yield f"an expiration ran over one period before its due time: {run}"


def check_failovers(history):
    """onArrival or onFailover follows each change of node. Events accepted earlier may run before that."""
    for mailbox in history.settings["sources"]:
        runs = history.traces.get((mailbox, "main"), [])
        unannounced = []
        for earlier, run in pairwise(runs):
            if run["kind"] in ("arrival", "failover"):
                unannounced = []
            elif unannounced or run["node"] != earlier["node"]:
                unannounced.append(run)
                # The first tick sets the second, so the new owner accepted the second.
                if is_tick(run) and sum(map(is_tick, unannounced)) == 2:
                    yield f"the node changed without onArrival or onFailover: {unannounced[0]}"
                    unannounced = []
        for index in (index for index, run in enumerate(runs) if run["kind"] == "failover"):
            failover, first = runs[index], index
            while first > 1 and abs(get_run_time_ms(failover) - get_run_time_ms(runs[first - 1])) <= 50:
                first -= 1
            # After two periods without a run, the timers were overdue when the new owner began.
            if get_run_time_ms(failover) - get_run_time_ms(runs[first - 1]) > 2 * TIMER_PERIOD_MS:
                history.coverage["failovers with overdue timers"] += 1
                if runs[first]["kind"] == "timer" and runs[first]["node"] == failover["node"]:
                    yield f"the overdue timer {runs[first]} ran before {failover}"


def check_logs(history):
    for call in history.calls["logs"]:
        mailbox = call["arguments"][0]
        runs = history.get_runs(mailbox, "main", "timer")
        expected = [f"[main] {run['timer']} {run['chain']}" for run in runs if is_tick(run)]
        actual = [line.partition(" ")[2] for line in call["result"]["stdout"].splitlines()]
        # A mailbox retains only its latest lines.
        if actual != expected[-max(len(actual), 100) :]:
            yield f"the {len(actual)} log lines of {mailbox} are not the last of its {len(expected)} committed lines"


def check_moves(history):
    moves = group_by(history.calls["move"], "mailbox")
    moves.pop(history.settings["prefix"] + "/temporary", None)
    for calls in moves.values():
        epochs = Watermark((call["endMs"], call["result"]["epoch"]) for call in calls)
        for call in calls:
            if call["result"]["epoch"] < epochs.get_value_before(call["startMs"]):
                yield f"the epoch decreased: {call}"
            if call["result"]["machine"] != call["machine"]:
                yield f"a move ended on another machine than its target: {call}"
    for mailbox, calls in group_by(history.calls["describe"], "mailbox").items():
        initial, before_detach, after_detach = (call["result"] for call in sorted(calls, key=lambda c: c["endMs"]))
        arrival_count = len(history.get_runs(mailbox, "main", "arrival"))
        if not before_detach <= initial + arrival_count <= after_detach:
            yield f"{mailbox} ran onArrival {arrival_count} times between epochs {initial} and {after_detach}"


def check_subscriptions(history):
    acknowledgements = group_by(history.calls["acknowledge"], "mailbox")
    for (mailbox, instance), polls in group_by(history.calls["poll"], "mailbox", "instance").items():
        messages = [message for poll in polls for message in poll["result"]]
        if not messages:
            continue
        first, last = messages[0]["offset"], messages[-1]["offset"]
        if messages != [message for message in history.deliveries[mailbox] if first <= message["offset"] <= last]:
            yield f"subscriber {instance} of {mailbox} received other messages than its predecessor or successor"
        if any(call["instance"] < instance and call["offset"] >= first for call in acknowledgements[mailbox]):
            yield f"subscriber {instance} of {mailbox} received the acknowledged offset {first}"
    source = history.settings["sources"][0]
    handled = history.get_runs(source, "main", "message")
    if list(map(identify_message, history.deliveries[source])) != list(map(identify_message, handled)):
        yield f"the subscription and the group of {source} received different messages"


def check_recreation(history):
    for call in history.calls["exists"]:
        if call["result"] != call["expected"]:
            yield f"the directory contradicts a completed create or delete: {call}"
    acknowledged = group_by(history.calls["sendMessage"], "group")
    unknown = [call.get("body") for call in history.failures if call["error"].get("outcome") == "unknown"]
    for call in history.calls["create"]:
        key = call["mailbox"], call["group"]
        bodies = [run["body"] for run in history.get_runs(*key, "message")]
        certain = [body for body in bodies if body not in unknown or bodies.count(body) > 1]
        if key not in history.traces or certain != [send["body"] for send in acknowledged[call["group"]]]:
            yield f"{key} handled {bodies}, which differs from the acknowledged messages"


CHECKS = [
    check_completion,
    check_errors,
    check_sender_restarts,
    check_message_order,
    check_commits,
    check_tallies,
    check_reads,
    check_live_groups,
    check_failing_handlers,
    check_timers,
    check_repeating_timers,
    check_failovers,
    check_logs,
    check_moves,
    check_subscriptions,
    check_recreation,
]
