"""Loads the records of a workload and indexes them for the checks."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise


class Watermark:
    """The highest value that had been reached by a given time. All clients read the same clock."""

    def __init__(self, points):
        points = sorted(points)
        self.times = [time_ms for time_ms, _ in points]
        self.values = list(accumulate((value for _, value in points), max, initial=0))

    def get_value_before(self, time_ms):
        return self.values[bisect_left(self.times, time_ms)]

    def list_increase_times(self):
        return [time_ms for time_ms, (old, new) in zip(self.times, pairwise(self.values)) if new > old]


class History:
    def __init__(self, settings, records):
        self.settings = settings
        self.coverage = Counter()  # How often the preconditions of conditional checks held.
        self.failures = [record for record in records if "error" in record]
        self.calls = group_by((record for record in records if "error" not in record), "operation")
        self.sent = self.index_sequences("send")
        self.acknowledged = self.index_sequences("flush")
        self.deliveries = defaultdict(list)
        for mailbox, polls in group_by(self.calls["poll"], "mailbox").items():
            messages = {message["offset"]: message for poll in polls for message in poll["result"]}
            self.deliveries[mailbox] = [messages[offset] for offset in sorted(messages)]
        bodies = (message["body"] for sink in settings["sinks"] for message in self.deliveries[sink])
        self.traces = group_by((body for body in bodies if body["kind"] != "end"), "mailbox", "group")

    def index_sequences(self, operation):
        """Returns the watermarks of the operation's sequence numbers by mailbox and sender."""
        points = defaultdict(list)
        for record in self.calls[operation]:
            for mailbox, sequence in record["lastSequences"].items():
                points[mailbox, record["sender"]].append((record["endMs"], sequence))
        watermarks = defaultdict(dict)
        for (mailbox, sender), channel_points in points.items():
            watermarks[mailbox][sender] = Watermark(channel_points)
        return watermarks

    def get_runs(self, mailbox, group, kind):
        return [run for run in self.traces.get((mailbox, group), []) if run["kind"] == kind]

    def get_bounds(self, mailbox, call):
        """Returns, by sender, the last sequence acknowledged before the call and the last sent before its end."""
        acknowledged = defaultdict(lambda: Watermark([]), self.acknowledged[mailbox])
        return {
            sender: (acknowledged[sender].get_value_before(call["startMs"]), sent.get_value_before(call["endMs"] + 1))
            for sender, sent in self.sent[mailbox].items()
        }


def compute_overlap_ms(call, records):
    return sum(max(0, min(call["endMs"], other["endMs"]) - max(call["startMs"], other["startMs"])) for other in records)


def group_by(records, *members):
    groups = defaultdict(list)
    for record in records:
        key = tuple(record[member] for member in members)
        groups[key if len(key) > 1 else key[0]].append(record)
    return groups


def read_history(directory):
    """Returns the settings and the records. The unterminated last line of a killed client is ignored."""
    lines = (line for path in sorted(directory.glob("*.jsonl")) for line in path.read_text().split("\n")[:-1])
    return json.loads((directory / "settings.json").read_text()), [json.loads(line) for line in lines]
