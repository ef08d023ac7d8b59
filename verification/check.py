"""Usage: check.py HISTORY_DIRECTORY. Checks a recorded history against the documented promises.

Each check yields one description per violation.
"""

import json
import sys
from collections import Counter
from pathlib import Path

import cluster_checks
import load_checks
import probe_checks
from history import History, group_by, read_history
from load_checks import list_expected_instances

CHECKS = load_checks.CHECKS + probe_checks.CHECKS + cluster_checks.CHECKS


def summarize_history(history):
    timed_calls = {name: calls for name, calls in history.calls.items() if calls and name != "send"}
    return {
        "savedMessages": sum(map(len, list_expected_instances(history).values())),
        "senderInstances": len(group_by(history.calls["open"], "sender", "instance")),
        "tracedRuns": Counter(run["kind"] for runs in history.traces.values() for run in runs),
        "calls": {name: len(calls) for name, calls in timed_calls.items()},
        "longestCallMs": {name: max(c["endMs"] - c["startMs"] for c in calls) for name, calls in timed_calls.items()},
        "errors": Counter(f"{call['operation']} {call['error']['code']}" for call in history.failures),
    }


def check_directory(directory):
    """Prints a summary and the first violations of each check. Returns the number of violations."""
    history = History(*read_history(directory))
    print(json.dumps(summarize_history(history)))
    violation_count = 0
    for check in CHECKS:
        violations = list(check(history))
        violation_count += len(violations)
        print(f"{check.__name__}: {len(violations)} violations", *(text[:500] for text in violations[:3]), sep="\n  ")
    print(json.dumps({"coverage": history.coverage}))
    return violation_count


if __name__ == "__main__":
    sys.exit(1 if check_directory(Path(sys.argv[1])) else 0)
