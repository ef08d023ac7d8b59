"""Checks of availability, and of the operator's commands that commands.py recorded."""

import json
from bisect import bisect_left
from itertools import product

from history import compute_overlap_ms, group_by
from load_checks import identify_message

MAX_ACKNOWLEDGEMENT_GAP_MS = 15_000
DEFAULT_CALL_TIMEOUT_MS = 60_000
TIMED_OPERATIONS = "open read move attach replace detach create delete resume acknowledge sendMessage step".split()


def list_leaderless_shards(status):
    return [shard["shardId"] for shard in status.get("underReplicatedShards", []) if not shard["hasLeader"]]


def list_progress_times(watermarks, language):
    senders = (sender for sender in watermarks if sender.startswith(language))
    return sorted(time_ms for sender in senders for time_ms in watermarks[sender].list_increase_times())


def compute_wait_ms(history, interval, restarts=()):
    """Subtracts only the longer of the outages and the restarts, because the two may overlap."""
    excused_ms = max(compute_overlap_ms(interval, records) for records in (history.calls["outage"], restarts))
    return interval["endMs"] - interval["startMs"] - excused_ms


def list_restart_intervals(history, sender):
    """Yields the intervals from the kill of an instance until the next one is about to call the cluster."""
    ready_times = {
        call["instance"]: call.get("readyAtMs") for call in history.calls["open"] if call["sender"] == sender
    }
    for kill in history.calls["killSender"]:
        if kill["sender"] == sender and (ready_ms := ready_times.get(kill["instance"] + 1)):
            yield {"startMs": kill["startMs"], "endMs": ready_ms}


def list_common_restart_intervals(history, senders):
    """Returns the intervals in which none of the senders could receive an acknowledgement."""
    intervals = (
        {"startMs": max(part["startMs"] for part in parts), "endMs": min(part["endMs"] for part in parts)}
        for parts in product(*(list_restart_intervals(history, sender) for sender in senders))
    )
    return [interval for interval in intervals if interval["startMs"] < interval["endMs"]]


def list_acknowledgement_waits(history):
    """Yields the interval from each send to the mailbox's next acknowledgement to a sender of the same language."""
    for mailbox, language in product(history.sent, ("script", "python")):
        acknowledgement_times = list_progress_times(history.acknowledged[mailbox], language)
        for start_ms in list_progress_times(history.sent[mailbox], language):
            index = bisect_left(acknowledgement_times, start_ms)
            end_ms = acknowledgement_times[index] if index < len(acknowledgement_times) else history.settings["endMs"]
            yield {"mailbox": mailbox, "language": language, "startMs": start_ms, "endMs": end_ms}


def check_availability(history):
    """Sends resume while a machine is still away. An outage record exempts a fault that may stop the cluster."""
    for call in history.calls["flush"] + [call for call in history.failures if call["operation"] == "flush"]:
        if (wait_ms := compute_wait_ms(history, call)) > MAX_ACKNOWLEDGEMENT_GAP_MS:
            yield f"a flush of {call['sender']} waited {wait_ms} ms outside an outage, from {call['startMs']}"
    # A sender that is killed while it waits leaves no record of its flush.
    for (mailbox, language), waits in group_by(list_acknowledgement_waits(history), "mailbox", "language").items():
        senders = [sender for sender in history.sent[mailbox] if sender.startswith(language)]
        restarts = list_common_restart_intervals(history, senders)
        gap_ms, start_ms = max((compute_wait_ms(history, wait, restarts), wait["startMs"]) for wait in waits)
        history.coverage["longest gap in ms"] = max(history.coverage["longest gap in ms"], gap_ms)
        if gap_ms > MAX_ACKNOWLEDGEMENT_GAP_MS:
            yield f"{mailbox} acknowledged no {language} sender for {gap_ms} ms outside an outage, from {start_ms}"


def check_call_durations(history):
    """No call of the workload would have exceeded the default timeoutMs outside an outage."""
    failures = [call for call in history.failures if call["operation"] in TIMED_OPERATIONS]
    for call in [call for operation in TIMED_OPERATIONS for call in history.calls[operation]] + failures:
        wait_ms = compute_wait_ms(history, call)
        history.coverage["longest call in ms"] = max(history.coverage["longest call in ms"], wait_ms)
        if wait_ms > DEFAULT_CALL_TIMEOUT_MS:
            yield f"a call waited {wait_ms} ms outside an outage: {call}"


def check_drains(history):
    for call in history.calls["drain"]:
        target = call["arguments"][-1]
        nodes = [node for node in call["statusAfter"].get("nodes", []) if target in (node["machine"], node["id"])]
        if call["result"]["exitCode"] or {(node["state"], node["mailboxCount"]) for node in nodes} != {("retired", 0)}:
            yield f"the drain of {target} returned {call['result']} and left {nodes}"
        node_ids = {node["id"] for node in nodes}
        history.coverage["drained nodes"] += len(node_ids)
        up_ids = {node["id"] for node in call["statusBefore"].get("nodes", []) if node["state"] == "up"}
        for node in call["statusAfter"].get("nodes", []):
            if node["id"] in up_ids - node_ids and node["state"] in ("draining", "retired"):
                yield f"the drain of {target} also retired {node}"
        for mailbox in history.settings["sources"]:
            bounds = history.get_bounds(mailbox, call)
            runs = (run for run in history.get_runs(mailbox, "main", "message") if run["node"] in node_ids)
            if run := next((run for run in runs if run["sequence"] > bounds[run["sender"]][1]), None):
                yield f"a retired node handled a message that was sent after the drain: {run}"


def check_recoveries(history):
    for call in history.calls["recover"]:
        history.coverage["recovered shards"] += len(list_leaderless_shards(call["statusBefore"]))
        if call["result"]["exitCode"] or not call["statusAfter"] or list_leaderless_shards(call["statusAfter"]):
            yield f"recover returned {call['result']} and left {list_leaderless_shards(call['statusAfter'])} leaderless"


def check_tails(history):
    for call in history.calls["tail"]:
        mailbox, result, messages = call["mailbox"], call["result"], call["result"]["messages"]
        context = f"the tail of {mailbox} from {call['startMs']}"
        history.coverage["tailed messages"] += len(messages)
        # The exit code is None if the workload terminated the command. It may time out in an outage.
        may_be_short = result["exitCode"] is None or compute_overlap_ms(call, history.calls["outage"]) > 0
        if len(messages) != call["count"] if result["exitCode"] == 0 else not may_be_short:
            yield f"{context} exited with {result['exitCode']} after {len(messages)} messages: {result['stderr']}"
        if not messages:
            continue
        first = messages[0]
        handled = [run for run in history.get_runs(mailbox, "main", "message") if run["offset"] >= first["offset"]]
        if list(map(identify_message, messages)) != list(map(identify_message, handled[: len(messages)])):
            yield f"{context} is not a contiguous range of the handled messages"
        if first["sequence"] <= history.get_bounds(mailbox, call)[first["sender"]][0]:
            yield f"{context} printed {first}, which was acknowledged before it started"
        # A stalled tail would otherwise pass as one that the workload terminated.
        deadline = {**call, "startMs": call["endMs"] - MAX_ACKNOWLEDGEMENT_GAP_MS}
        if result["exitCode"] is None and len(messages) < min(len(handled), call["count"]):
            missing = handled[len(messages)]
            is_overdue = missing["sequence"] <= history.get_bounds(mailbox, deadline)[missing["sender"]][0]
            if is_overdue and compute_overlap_ms(deadline, history.calls["outage"]) == 0:
                yield f"{context} stalled before {missing}"
    if not any(call["result"]["messages"] for call in history.calls["tail"]):
        yield "no tail printed a message"


def check_final_health(history):
    for call in history.calls["status"]:
        status = json.loads(call["result"]["stdout"] or "{}")
        if not status.get("healthy"):
            yield f"the cluster is unhealthy at the end: {status.get('reasons')}"


CHECKS = [check_availability, check_call_durations, check_drains, check_recoveries, check_tails, check_final_health]
