"""Usage: check.py HISTORY_DIRECTORY. Checks a recorded history against the documented promises.

Each check yields one description per violation.
"""

import json
import sys
from collections import Counter
from itertools import product
from pathlib import Path

import cluster_checks
import load_checks
import probe_checks
import rule_checks
from history import History, compute_overlap_ms, group_by, read_history
from load_checks import list_expected_instances

CHECKS = load_checks.CHECKS + probe_checks.CHECKS + rule_checks.CHECKS + cluster_checks.CHECKS
CONDITIONS = [
    *(f"{scope} vetoes" for scope in ("mailbox", "site", "cluster")),
    *map(" ".join, product(("create", "send", "move", "attach", "delete"), ("notApplied", "unknown"))),
    "failovers with overdue timers",
    "full outboxes",
    "expired channels",
    "plans from exact traffic",
    "recovered shards",
    "drained nodes",
    "bursts at the checkpoint rate",
]


def summarize_history(history):
    timed_calls = {name: calls for name, calls in history.calls.items() if calls and name != "send"}
    return {
        "savedMessages": sum(map(len, list_expected_instances(history).values())),
        "outageMs": sum(outage["endMs"] - outage["startMs"] for outage in history.calls["outage"]),
        "senderInstances": len(group_by(history.calls["open"], "sender", "instance")),
        "tracedRuns": Counter(run["kind"] for runs in history.traces.values() for run in runs),
        "calls": {name: len(calls) for name, calls in timed_calls.items()},
        "longestCallMs": {name: max(c["endMs"] - c["startMs"] for c in calls) for name, calls in timed_calls.items()},
        "errors": Counter(f"{call['operation']} {call['error']['code']}" for call in history.failures),
    }


def summarize_faults(history):
    """Yields the longest waits of each fault. A wait counts for the fault with which it overlaps most."""
    faults = sorted(history.calls["fault"], key=lambda fault: fault["startMs"])
    waits = group_by(cluster_checks.list_acknowledgement_waits(history), "language")
    moves = history.calls["move"] + [call for call in history.failures if call["operation"] == "move"]
    longest = [Counter() for _ in faults]
    # Unlike a flush, an acknowledgement wait includes the restart of a sender that the workload killed.
    names = "flushMs", "scriptAckMs", "pythonAckMs", "moveMs"
    for name, calls in zip(names, (history.calls["flush"], waits["script"], waits["python"], moves)):
        for call in calls:
            overlaps = [compute_overlap_ms(call, [fault]) for fault in faults]
            if any(overlaps):
                longest[overlaps.index(max(overlaps))] |= {name: call["endMs"] - call["startMs"]}
    for fault, durations in zip(faults, longest):
        yield {"fault": fault["name"], "startMs": fault["startMs"], **durations}


def check_directory(directory):
    """Prints a summary and the first violations of each check. Returns the number of violations."""
    history = History(*read_history(directory))
    print(json.dumps(summarize_history(history)))
    for summary in summarize_faults(history):
        print(json.dumps(summary))
    violation_count = 0
    for check in CHECKS:
        violations = list(check(history))
        violation_count += len(violations)
        print(f"{check.__name__}: {len(violations)} violations", *(text[:500] for text in violations[:3]), sep="\n  ")
    not_checked = [condition for condition in CONDITIONS if not history.coverage[condition]]
    print(json.dumps({"coverage": history.coverage, "notChecked": not_checked}))
    return violation_count


if __name__ == "__main__":
    sys.exit(1 if check_directory(Path(sys.argv[1])) else 0)
