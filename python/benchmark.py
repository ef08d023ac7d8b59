"""Times one sender and one subscriber against existing, otherwise unused mailboxes named PREFIX0, PREFIX1, ..."""

import argparse
import base64
import os
import time
import uuid

import postrider


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix")
    parser.add_argument("--mailboxes", type=int, default=1)
    parser.add_argument("--messages", type=int, default=1_000_000)
    parser.add_argument("--payload-bytes", type=int, default=64)
    parser.add_argument("--binary", action="store_true", help="send the payload as bytes instead of text")
    options = parser.parse_args()
    mailboxes = [f"{options.prefix}{index}" for index in range(options.mailboxes)]
    random_bytes = os.urandom(options.payload_bytes)
    payload = random_bytes if options.binary else base64.b64encode(random_bytes).decode()[: options.payload_bytes]

    def print_rate(action: str, message_count: int, start_time: float) -> None:
        rate = message_count / (time.monotonic() - start_time)
        print(f"{action}: {rate:,.0f} messages/s, {rate * options.payload_bytes / 1e6:.1f} MB/s of payload")

    with postrider.connect() as client:
        subscription = client.open_subscription(mailboxes[0], "benchmark")
        start_time = time.monotonic()
        with client.open_sender(str(uuid.uuid4())) as sender:
            for index in range(options.messages):
                sender.send(mailboxes[index % len(mailboxes)], {"index": index, "celsius": 21.5, "payload": payload})
        print_rate("send", options.messages, start_time)

        expected = list(range(0, options.messages, len(mailboxes)))
        received: list[int] = []
        start_time = time.monotonic()
        while len(received) < len(expected) and (messages := subscription.poll(timeout_seconds=10)):
            received += [message.body["index"] for message in messages if message.body["payload"] == payload]
        print_rate("receive", len(received), start_time)
        subscription.delete()
        if received != expected:
            raise SystemExit("the received messages differ from the sent ones")


if __name__ == "__main__":
    run_benchmark()
