"""Usage: roles.py ROLE SETTINGS_JSON. Runs one HTTP client of the workload and prints its history."""

import http.client
import itertools
import json
import os
import random
import ssl
import sys
import time
from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import urlsplit

import postrider
from commands import get_time_ms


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


def send_heartbeats(client, settings):
    devices = [device for device in settings["watchdogs"] if device["language"] == "python"]
    sender = client.open_sender(settings["name"])
    counts = {device["mailbox"]: 0 for device in devices}

    def is_active(device):
        """A device without a heartbeat has no timer, so each sends one even if this client starts late."""
        return counts[device["mailbox"]] == 0 or get_time_ms() < device["endMs"]

    while get_time_ms() < settings["endMs"] or any(map(is_active, devices)):
        for mailbox in (device["mailbox"] for device in devices if is_active(device)):
            sender.send(mailbox, {"sentAtMs": get_time_ms()})
            counts[mailbox] += 1
        time.sleep(0.1)
    retry_call("heartbeats", sender.flush, counts=counts)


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


def post_json(cluster, path, request):
    """Sends the request to random seeds until one returns a result or a permanent error."""
    context = ssl.create_default_context(cadata=cluster["certificate"])
    while True:
        seed = urlsplit("//" + random.choice(cluster["seeds"]))
        connection = http.client.HTTPSConnection(seed.hostname, seed.port or 7400, timeout=3, context=context)
        with closing(connection), suppress(OSError, http.client.HTTPException):
            connection.request("POST", path, json.dumps(request), {"Authorization": f"Bearer {cluster['token']}"})
            response = json.load(connection.getresponse())
            if not response.get("error", {}).get("retryable"):
                return response
        time.sleep(0.2)


def probe_http(_, settings):
    """Sends overlapping, skipped and fenced sequences. At the end, repeats a request on a channel that was idle."""
    cluster = json.loads(Path(os.environ["POSTRIDER_CLUSTER"]).read_text())

    def open_channel(sender):
        return post_json(cluster, "/v1/channels", {"sender": sender, "mailbox": settings["prefix"] + "/http"})

    def send_bodies(opened, first_sequence, *bodies):
        request = {"channel": opened["channel"], "firstSequence": first_sequence, "bodies": bodies}
        response = post_json(cluster, "/v1/messages", request)
        return response["error"]["code"] if "error" in response else response["lastSequence"]

    idle, idle_since_ms = open_channel("idle"), get_time_ms()
    send_bodies(idle, 1, "idle")
    previous = open_channel("active")
    for base in itertools.takewhile(lambda _: get_time_ms() < settings["endMs"], itertools.count(0, 3)):
        start_ms = get_time_ms()
        opened = open_channel("active")
        responses = [
            opened["lastSequence"],
            send_bodies(previous, base + 1, "fenced"),
            send_bodies(opened, base + 1, base + 1, base + 2),
            send_bodies(opened, base + 2, base + 2, base + 3),
            send_bodies(opened, base + 5, "skipped"),
        ]
        conflict_result = send_bodies(opened, base + 3, "different", "refused")
        print_record("probeHttp", startMs=start_ms, result=responses, conflictResult=conflict_result)
        previous = opened
        time.sleep(0.2)
    retry_call("repeatIdleRequest", lambda: send_bodies(idle, 1, "idle"), idleSinceMs=idle_since_ms)


if __name__ == "__main__":
    role = {
        "sendMessages": send_messages,
        "sendHeartbeats": send_heartbeats,
        "pollSubscription": poll_subscription,
        "probeHttp": probe_http,
    }[sys.argv[1]]
    role(postrider.connect(timeout_seconds=240), json.loads(sys.argv[2]))
