"""Checks of availability, and of the operator's commands that commands.py recorded."""

import json
from bisect import bisect_left
from itertools import product

from history import compute_overlap_ms

MAX_ACKNOWLEDGEMENT_GAP_MS = 15_000


def list_leaderless_shards(status):
    return [shard["shardId"] for shard in status.get("underReplicatedShards", []) if not shard["hasLeader"]]


def list_progress_times(watermarks, language):
    senders = (sender for sender in watermarks if sender.startswith(language))
    return sorted(time_ms for sender in senders for time_ms in watermarks[sender].list_increase_times())


def compute_wait_ms(history, interval):
    return interval["endMs"] - interval["startMs"] - compute_overlap_ms(interval, history.calls["outage"])


def check_availability(history):
    """Sends resume while a machine is still away. An outage record exempts a fault that may stop the cluster."""
    for call in history.calls["flush"] + [call for call in history.failures if call["operation"] == "flush"]:
        if (wait_ms := compute_wait_ms(history, call)) > MAX_ACKNOWLEDGEMENT_GAP_MS:
            yield f"a flush of {call['sender']} waited {wait_ms} ms outside an outage, from {call['startMs']}"
    # A sender that is killed while it waits leaves no record of its flush.
    for mailbox, language in product(history.sent, ("script", "python")):
        acknowledgement_times = list_progress_times(history.acknowledged[mailbox], language)
        for start_ms in list_progress_times(history.sent[mailbox], language):
            index = bisect_left(acknowledgement_times, start_ms)
            end_ms = acknowledgement_times[index] if index < len(acknowledgement_times) else history.settings["endMs"]
            gap_ms = compute_wait_ms(history, {"startMs": start_ms, "endMs": end_ms})
            history.coverage["longest gap in ms"] = max(history.coverage["longest gap in ms"], gap_ms)
            if gap_ms > MAX_ACKNOWLEDGEMENT_GAP_MS:
                yield f"{mailbox} acknowledged no {language} sender for {gap_ms} ms outside an outage, from {start_ms}"
                break


def check_drains(history):
    for call in history.calls["drain"]:
        machine = call["arguments"][-1]
        nodes = [node for node in call["statusAfter"].get("nodes", []) if node["machine"] == machine]
        if call["result"]["exitCode"] or {(node["state"], node["mailboxCount"]) for node in nodes} != {("retired", 0)}:
            yield f"the drain of {machine} returned {call['result']} and left {nodes}"
        node_ids = {node["id"] for node in nodes}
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


def check_final_health(history):
    for call in history.calls["status"]:
        status = json.loads(call["result"]["stdout"] or "{}")
        if not status.get("healthy"):
            yield f"the cluster is unhealthy at the end: {status.get('reasons')}"


CHECKS = [check_availability, check_drains, check_recoveries, check_final_health]
