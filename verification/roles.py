"""Usage: roles.py ROLE SETTINGS_JSON. Runs one HTTP client of the workload and prints its history."""

import json
import random
import sys
import time

import postrider


def get_time_ms():
    return time.time_ns() // 1_000_000


def print_record(operation, **fields):
    print(json.dumps({"operation": operation, **fields, "endMs": get_time_ms()}), flush=True)


def retry_call(operation, call, **fields):
    """Records each attempt, and returns the result of the first that succeeds."""
    while True:
        start_ms = get_time_ms()
        try:
            result = call()
        except postrider.PostriderError as error:
            details = {"code": error.code, "message": str(error), "retryable": error.retryable}
            print_record(operation, **fields, startMs=start_ms, error=details)
            if not error.retryable:
                raise
            time.sleep(0.2)
        else:
            print_record(operation, **fields, startMs=start_ms, result=result)
            return result


def send_messages(client, settings):
    sender = client.open_sender(settings["name"])
    identity = {"sender": settings["name"], "instance": settings["instance"]}
    sequences = {
        mailbox: retry_call("open", lambda: sender.get_last_sequence(mailbox), **identity, mailbox=mailbox)
        for mailbox in settings["mailboxes"]
    }
    while get_time_ms() < settings["endMs"]:
        targets = random.sample(list(sequences), max(1, len(sequences) // 4))
        last_sequences = {mailbox: sequences[mailbox] + settings["batchSize"] for mailbox in targets}
        print_record("send", **identity, lastSequences=last_sequences)
        for mailbox, last_sequence in last_sequences.items():
            for index in range(sequences[mailbox] + 1, last_sequence + 1):
                sender.send(mailbox, {"instance": settings["instance"], "index": index})
        sequences.update(last_sequences)
        if random.random() < 0.3:
            retry_call("flush", sender.flush, **identity, lastSequences=sequences)
        time.sleep(0.05)
    retry_call("flush", sender.flush, **identity, lastSequences=sequences)


def poll_subscription(client, settings):
    identity = {"mailbox": settings["mailbox"], "instance": settings["instance"]}
    subscription = client.open_subscription(settings["mailbox"], "history")

    def poll_messages():
        members = ("body", "sender", "sequence", "offset")
        return [{name: getattr(message, name) for name in members} for message in subscription.poll(timeout_seconds=1)]

    while True:
        messages = retry_call("poll", poll_messages, **identity)
        if messages and random.random() < 0.3:
            offset = messages[-1]["offset"]
            retry_call("acknowledge", lambda: subscription.acknowledge(offset), **identity, offset=offset)


if __name__ == "__main__":
    role = {"sendMessages": send_messages, "pollSubscription": poll_subscription}[sys.argv[1]]
    role(postrider.connect(timeout_seconds=240), json.loads(sys.argv[2]))
