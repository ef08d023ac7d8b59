"""Checks that verdicts do not depend on commits, faults, cleanup calls or other groups' failures."""

from collections.abc import Iterator

from cluster_checks import DEFAULT_CALL_TIMEOUT_MS, MAX_ACKNOWLEDGEMENT_GAP_MS, compute_wait_ms
from history import History, compute_overlap_ms

WATCHDOG_TIMEOUT_MS = 1000
EXPECTED_CLEANUP = {
    "jobs": [0, 1, 2, 3, 4],
    "waitWithDeadLetter": "DEAD_LETTERS",
    "deleteWithDeadLetter": "DEAD_LETTERS",
    "deleteWithUnreadMessage": "UNREAD_MESSAGES",
    "replayed": ["replayed"],
    "createWithOtherParams": "GROUP_CONFLICT",
    "summaries": [[1, 2], [1, 2]],
}
EXPECTED_ISOLATION = {
    "suspended": ["faulty"],
    "faultyEvents": ["first"],
    "healthyEvents": ["first", "bad", "last"],
    "repairedEvents": ["first", "bad", "last"],
}


def list_differences(calls: list[dict], expected: dict) -> Iterator[str]:
    for call in calls:
        for name in (name for name in expected if call["result"][name] != expected[name]):
            yield f"{call['prefix']}: {name} is {call['result'][name]}; expected {expected[name]}"


def check_commit_timing(history: History) -> Iterator[str]:
    for call in history.calls["probeCommitTiming"]:
        for language, digests in call["result"].items():
            # A group that committed no run has the digest 0.
            if len(set(digests.values())) > 1 or digests["undisturbed"] == 0:
                yield f"{call['prefix']}: the {language} digests are {digests}"


def is_alarm_early(history: History, alarm: dict) -> bool:
    """`lastSentAtMs` is on the clients' clock, and `alarmAtMs` on that of the alarm's machine."""
    offsets_ms = (call["result"].get(alarm.get("machine")) for call in history.calls["clockOffsets"])
    offset_ms = min((offset_ms for offset_ms in offsets_ms if offset_ms is not None), default=0)
    silence_ms = alarm["alarmAtMs"] - offset_ms - alarm["lastSentAtMs"]
    period = {"startMs": alarm["lastSentAtMs"], "endMs": alarm["lastSentAtMs"] + MAX_ACKNOWLEDGEMENT_GAP_MS}
    has_clock_jumped = silence_ms < 0 and compute_overlap_ms(period, history.calls["clockSkew"]) > 0
    return silence_ms < WATCHDOG_TIMEOUT_MS and not has_clock_jumped


def check_watchdogs(history: History) -> Iterator[str]:
    sent_counts = {mailbox: count for call in history.calls["heartbeats"] for mailbox, count in call["counts"].items()}
    for device in (device for call in history.calls["readWatchdogs"] for device in call["result"]):
        mailbox, alarms = device["mailbox"], device["alarms"]
        history.coverage["heartbeats"] += device["count"]
        if device["count"] != sent_counts.get(mailbox):
            yield f"{mailbox} handled {device['count']} of {sent_counts.get(mailbox)} heartbeats"
        if [alarm["nextSentAtMs"] for alarm in alarms].count(None) != 1:
            yield f"{mailbox} has no alarm, or several, after its last heartbeat: {alarms[-2:]}"
        for alarm in alarms:
            silence = {"startMs": alarm["lastSentAtMs"], "endMs": alarm["alarmAtMs"]}
            if is_alarm_early(history, alarm):
                yield f"{mailbox} has the early alarm {alarm}"
            elif compute_wait_ms(history, silence) > DEFAULT_CALL_TIMEOUT_MS:
                yield f"{mailbox} has the late alarm {alarm}"
            elif alarm["nextSentAtMs"] is None:
                history.coverage["silent devices"] += 1
            elif alarm["nextSentAtMs"] - alarm["lastSentAtMs"] < WATCHDOG_TIMEOUT_MS / 2:
                yield f"{mailbox} has the false alarm {alarm}"
            else:
                history.coverage["alarms after a pause of the device"] += 1


def check_cleanup(history: History) -> Iterator[str]:
    yield from list_differences(history.calls["probeCleanup"], EXPECTED_CLEANUP)


def check_isolation(history: History) -> Iterator[str]:
    yield from list_differences(history.calls["probeFaultyHandlers"], EXPECTED_ISOLATION)
    for group in (group for call in history.calls["listSuspended"] for group in call["result"]):
        if group["suspended"] and group["group"] != "suspending":
            yield f"a healthy group was suspended: {group}"


CHECKS = [check_commit_timing, check_watchdogs, check_cleanup, check_isolation]
