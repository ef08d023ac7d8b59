"""Checks of the scenarios in probes.js, the HTTP probe and the idle mailboxes."""

from collections import Counter
from itertools import pairwise, product

from history import compute_overlap_ms

HOOKS_BY_OPERATION = {
    "move": {"allowMove", "allowArrival"},
    "create": {"allowCreate"},
    "attach": {"allowAttach"},
    "send": {"allowSender"},
    "createEffect": {"allowCreate"},
    "attachEffect": {"allowAttach"},
}
FORWARDED_COPY_COUNT = 4
DELETE_EFFECT_TIMEOUT_MS = 30_000
EXPECTED_EFFECT_EVENTS = [[1, 2, 3, 4], [2, 3], [5], "end"]
SUSPENDED_PERIOD_MS = 50
# In 600 ms, a late group has six periods of 100 ms. Each end can cost one.
MIN_SUSPENDED_PERIOD_COUNT = 4
MAX_ENVELOPE_BYTES = 256
MIN_TRAFFIC_AGE_MS = 60_000
# Two minutes, and one for each sweep that coincides with a move or failover.
MAX_EXPIRY_DELAY_MINUTES = 6
CHECKPOINT_BYTES_PER_SECOND = 16 << 20


def is_refusal(error, code, text):
    return bool(error) and (error["code"], error["outcome"]) == (code, "notApplied") and text in error["message"]


def check_controllers(history):
    for call in history.calls["probeControllers"]:
        result, vetoed_effect_count = call["result"], 0
        for phase, (operation, hooks) in product(("installed", "removed"), HOOKS_BY_OPERATION.items()):
            veto = next(iter(hooks.intersection(result["hooks"])), None)
            refusals, is_applied = result[phase]["refusals"], result[phase]["isApplied"][operation]
            context = f"{call['prefix']}: {operation} with {veto=} {phase} at {result['scopes']} has {is_applied=}"
            history.coverage[f"{next(iter(result['scopes'][0]), 'cluster')} vetoes"] += not is_applied
            if is_applied != (veto is None or phase == "removed"):
                yield context
            if operation not in refusals:
                vetoed_effect_count += not is_applied
                continue
            if refusals[operation] if is_applied else not is_refusal(refusals[operation], "VETOED", f"no {veto}"):
                yield f"{context}, but returned {refusals[operation]}"
        for operation, is_applied in result.get("isAppliedLater", {}).items():
            if is_applied and is_refusal(result["installed"]["refusals"][operation], "VETOED", ""):
                yield f"{call['prefix']}: {operation} had the outcome notApplied, but applied later"
        if [letter["message"].startswith("VETOED") for letter in result["deadLetters"]] != [True] * vetoed_effect_count:
            yield f"{call['prefix']}: expected {vetoed_effect_count} vetoed effects, but found {result['deadLetters']}"


def check_limits(history):
    limits = history.settings["limits"]
    for call in history.calls["probeLimits"]:
        prefix, result = call["prefix"], call["result"]
        for limit, error in result["refusals"].items():
            if not is_refusal(error, "LIMIT_EXCEEDED", str(limits[limit])):
                yield f"{prefix}: exceeding {limit} returned {error}"
        saved = [length for _, length, _ in result["events"][0][:-1]]
        if not sum(saved[:-1]) < limits["maxBacklogBytes"] <= sum(saved) + MAX_ENVELOPE_BYTES * len(saved):
            yield f"{prefix}: the backlog was full after {sum(saved)} bytes"
        if result["backlogBytes"] > 2 * limits["maxBacklogBytes"] + limits["maxMessageBytes"]:
            yield f"{prefix}: a handler filled a backlog to {result['backlogBytes']} bytes"
        forwarded_bytes = FORWARDED_COPY_COUNT * sum(length for _, length, _ in result["forwarded"])
        if forwarded_bytes - result["backlogBytes"] > limits["maxOutboxBytes"]:
            history.coverage["full outboxes"] += 1
            if not result["isPaused"]:
                yield f"{prefix}: a group ran although its outbox was full"
        if result.get("isSuspended") is False:
            yield f"{prefix}: a failed commit did not suspend its group"
        if ["maxBriefcaseBytes" in letter["message"] for letter in result["deadLetters"]] != [True]:
            yield f"{prefix}: expected one dead letter for maxBriefcaseBytes, but found {result['deadLetters']}"


def check_large_messages(history):
    for call in history.calls["probeLimits"]:
        sends, (handled, forwarded) = call["result"]["sends"], call["result"]["events"]
        expected = []
        for send in sends:
            event, outcome = [send["index"], send["length"], True], send.get("error", {}).get("outcome")
            if outcome is None or outcome == "unknown" and event in handled:
                expected.append(event)
        expected.append([len(sends), 0, True])
        if handled != expected:
            yield f"{call['prefix']}: expected the retained messages {expected}, but handled {handled}"
        if forwarded != [event for event in expected for _ in range(FORWARDED_COPY_COUNT)]:
            yield f"{call['prefix']}: forwarded {forwarded} instead of the copies of {expected}"


def check_bursts(history):
    if history.settings.get("hasBursts") and not history.calls["rereadBursts"]:
        yield "no burst was read at the end"
    for call in history.calls["probeBursts"]:
        is_fast = call["result"]["bytesPerSecond"] >= CHECKPOINT_BYTES_PER_SECOND
        history.coverage["bursts at the checkpoint rate"] += is_fast
        history.coverage["burst messages"] += call["result"]["sentCount"]
    for call in history.calls["probeBursts"] + history.calls["rereadBursts"]:
        sent_count, reads = call["result"]["sentCount"], call["result"]["reads"]
        if (reads[-1]["count"], reads[-1]["wrongCount"]) != (sent_count, 0):
            yield f"{call['prefix']}: sent {sent_count} messages, but the briefcase is {reads[-1]}"
        for earlier, later in pairwise(reads):
            if earlier["count"] > later["count"] or earlier["nonces"] != later["nonces"][: len(earlier["nonces"])]:
                yield f"{call['prefix']}: read of a state that did not commit: {earlier}"


def check_effects(history):
    for call in history.calls["probeEffects"]:
        result = call["result"]
        subjects = [letter["subject"] for letter in result["deadLetters"] if not letter["subject"].startswith("move")]
        if call["endMs"] - call["startMs"] > DELETE_EFFECT_TIMEOUT_MS and any(s.startswith("delete") for s in subjects):
            history.coverage["delete effects that timed out"] += 1
            if not Counter(map(str, result["events"])) <= Counter(map(str, EXPECTED_EFFECT_EVENTS)):
                yield f"{call['prefix']}: an effect was repeated or reordered after a slow deletion: {result}"
            continue
        # Each group has its own cursor, so the first two may reach their detach in either order.
        events = sorted(result["events"][:2], key=str) + result["events"][2:]
        if events != EXPECTED_EFFECT_EVENTS or result["child"]:
            yield f"{call['prefix']}: the effects did not apply once and in order: {result}"
        if subjects != [f"send {call['prefix']}child"]:
            yield f"{call['prefix']}: expected one undeliverable send, but found {result['deadLetters']}"


def check_suspension(history):
    for call in history.calls["probeSuspension"]:
        prefix, result, events = call["prefix"], call["result"], call["result"]["events"]
        if [event for event in events if event != "periodic"] != [result["value"], "first", "marker"]:
            yield f"{prefix}: sent {result['value']}, but the briefcase has {events}"
        elif events.index("marker") - events.index("first") <= MIN_SUSPENDED_PERIOD_COUNT:
            # A timer that counts from a run stands still while all replicas are down.
            if compute_overlap_ms(call, history.calls["fault"]) == 0:
                yield f"{prefix}: the periods of a suspension of 600 ms did not run: {events}"
        due_times_ms = [] if history.calls["clockSkew"] else result["dueTimesMs"]
        if any(third - first < SUSPENDED_PERIOD_MS for first, third in zip(due_times_ms, due_times_ms[2:])):
            yield f"{prefix}: three expirations within one period: {due_times_ms}"
        is_refused = is_refusal(result["refusal"], "GROUP_SUSPENDED", "recorder")
        if result["suspended"] != ["recorder"] * 2 or not is_refused:
            yield f"{prefix}: a suspension was not reported: {result['suspended']}, {result['refusal']}"
        if result["unhandledCount"] != 2:
            yield f"{prefix}: expected unhandledCount 2, but received {result['unhandledCount']}"


def check_plans(history):
    for call in history.calls["probePlans"] + history.calls["probeLatePlans"]:
        result, expected_plans = call["result"], []
        has_clock_skew = compute_overlap_ms(call, history.calls["clockSkew"]) > 0
        may_be_aged = call["endMs"] - call["startMs"] > MIN_TRAFFIC_AGE_MS or has_clock_skew
        history.coverage["plans from exact traffic"] += not may_be_aged
        for state in result["states"]:
            counts = {item["site"]: item["messageCount"] for item in state["traffic"]}
            sent = {result["majoritySite"]: 30, result["minoritySite"]: 20}
            if not counts.items() <= sent.items() or counts != sent and not may_be_aged:
                yield f"wrong traffic: {call}"
            for observation in result["states"]:
                site = max(counts.keys() & observation["sites"], key=counts.get, default=state["site"])
                expected_plans.append([] if site == state["site"] else [{"name": result["mailbox"], "site": site}])
        if result["plan"] not in expected_plans:
            yield f"wrong plan: {call}"


def check_outcomes(history):
    for call in history.calls["probeOutcomes"] + history.calls["rereadOutcomes"]:
        for operation, outcomes in call["result"]["outcomes"].items():
            for mailbox, outcome in outcomes.items():
                state = call["result"]["states"].get(mailbox, {})
                application_count = {
                    "create": bool(state) or mailbox in call["result"]["outcomes"]["delete"],
                    "send": len(state.get("events", [])),
                    "move": state.get("epoch", 0) - 1,
                    "attach": state.get("groupCount", 0) - 1,
                    "delete": not state,
                }[operation]
                history.coverage[f"{operation} {outcome}"] += 1
                # A move to the current machine succeeds without a new epoch.
                minimum = int(outcome == "applied" and operation != "move")
                if not minimum <= application_count <= int(outcome != "notApplied"):
                    yield f"{operation} of {mailbox} had the outcome {outcome}, but the state is {state}"


def check_http(history):
    for index, call in enumerate(history.calls["probeHttp"]):
        if call["result"] != [3 * index, "SENDER_FENCED", 3 * index + 2, 3 * index + 3, "SEQUENCE_GAP"]:
            yield f"wrong responses after sequence {3 * index}: {call}"
        if call.get("conflictResult") != "SEQUENCE_CONFLICT":
            yield f"another body under sequence {3 * index + 3} was not refused: {call}"
    for call in history.calls["repeatIdleRequest"]:
        history.coverage["expired channels"] += call["result"] == "SENDER_EXPIRED"
        overdue_minutes = (call["endMs"] - call["idleSinceMs"]) / 60_000 - history.settings["limits"][
            "idleChannelMinutes"
        ]
        may_expire = overdue_minutes >= 0 or bool(history.calls["clockSkew"])
        if call["result"] not in [1] * (overdue_minutes < MAX_EXPIRY_DELAY_MINUTES) + ["SENDER_EXPIRED"] * may_expire:
            yield f"wrong response on an idle channel: {call}"
    for call in history.calls["readHttp"]:
        if call["result"] != ["idle", *range(1, 3 * len(history.calls["probeHttp"]) + 1)]:
            yield f"the handled HTTP messages differ from the acknowledged ones: {call}"


def check_idle_mailboxes(history):
    count = history.settings["idleCount"]
    for result in (call["result"] for call in history.calls["readIdle"]):
        for index in range(count):
            mailbox = f"{history.settings['prefix']}/idle/{index}"
            events = result["briefcases"].get(mailbox, {}).get("events", [])
            expected = ([mailbox, "failing", "last"], 0) if index % 2 else ([mailbox, "last"], 1)
            if ([event for event in events if event != "delayed"], events.count("delayed")) != expected:
                yield f"{mailbox} has the events {events}"
        if (result["vetoCount"], result["deadLetterCount"]) != (count, count // 2):
            yield f"{count} mailboxes kept {result['vetoCount']} controllers, {result['deadLetterCount']} dead letters"


CHECKS = [
    check_controllers,
    check_limits,
    check_large_messages,
    check_bursts,
    check_effects,
    check_suspension,
    check_plans,
    check_outcomes,
    check_http,
    check_idle_mailboxes,
]
