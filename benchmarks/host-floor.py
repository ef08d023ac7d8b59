"""Measures the latency that the machines themselves add to two serial log entries, without Postrider.

    host-floor.py run --hosts A,B,C,D,E --index 0 --start-time 1800000000 --busy-percent 45 --data-dir DIR > 0.json
    host-floor.py report *.json

Run the first command on each of at least five machines, with its index in --hosts. Every 17 ms each machine sends a
batch to a leader, which waits for the faster of two followers' fdatasync and passes the batch to a second leader. That
one does the same and answers the sender. The latency counts from the scheduled time of the batch.

A process in the idle scheduling class raises the machine's load to --busy-percent. It delays no step of a batch
unless the machine's host throttles the core.
"""

import argparse
import contextlib
import json
import os
import selectors
import socket
import struct
import time
from collections import defaultdict
from pathlib import Path

INTERVAL_S = 0.017
CONNECT_TIME_S = 3
DRAIN_TIME_S = 2
LOG_BYTES = 4 << 20
# Frame length, kind, batch number, number of completed entries.
HEADER = struct.Struct("<IBIB")
BATCH, ENTRY, SAVED, OUTPUT = range(4)
ENTRY_COUNT = 2
# Six batches take about as long as a move.
WINDOW_BATCH_COUNT = 6


def read_cpu_ticks():
    """Returns the busy ticks without steal time, the stolen ticks, and all ticks."""
    with open("/proc/stat") as file:
        user, nice, system, idle, wait, irq, softirq, steal = map(int, file.readline().split()[1:9])
    busy = user + nice + system + irq + softirq
    return busy, steal, busy + idle + wait + steal


def fill_core(busy_percent, end_time):
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    share = 0.0
    while time.time() < end_time:
        before = read_cpu_ticks()
        for _ in range(30):
            deadline = time.monotonic() + INTERVAL_S
            work_end = time.thread_time() + share * INTERVAL_S
            while time.thread_time() < work_end and time.monotonic() < deadline:
                pass
            time.sleep(max(0, deadline - time.monotonic()))
        busy, _, total = (new - old for old, new in zip(before, read_cpu_ticks(), strict=True))
        share = min(1, max(0, share + (busy_percent / 100 - busy / total) / 2))


class Endpoint:
    """An event loop that handles all frames which have arrived, and then writes once to each connection."""

    def __init__(self, options, port):
        self.payload = os.urandom(options.batch_bytes)
        self.selector = selectors.SelectSelector()
        self.listener = socket.create_server((options.bind, port))
        self.selector.register(self.listener, selectors.EVENT_READ)
        self.unsent_bytes = defaultdict(bytearray)

    def add_connection(self, connection):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setblocking(False)
        self.selector.register(connection, selectors.EVENT_READ, bytearray())
        return connection

    def send_frame(self, connection, kind, key):
        payload = self.payload if kind in (BATCH, ENTRY) else b""
        self.unsent_bytes[connection] += HEADER.pack(HEADER.size + len(payload), kind, *key) + payload

    def flush_frames(self):
        for connection, unsent in self.unsent_bytes.items():
            if unsent:
                with contextlib.suppress(BlockingIOError):
                    del unsent[: connection.send(unsent)]

    def read_frames(self, connection, buffer):
        data = connection.recv(1 << 16)
        if not data:
            self.selector.unregister(connection)
        buffer += data
        while len(buffer) >= HEADER.size and len(buffer) >= HEADER.unpack_from(buffer)[0]:
            length, kind, *key = HEADER.unpack_from(buffer)
            del buffer[:length]
            self.handle_frame(connection, kind, tuple(key))

    def serve_until(self, deadline):
        while (timeout := deadline - time.time()) > 0:
            self.flush_frames()
            for selected, _ in self.selector.select(timeout):
                if selected.fileobj is self.listener:
                    self.add_connection(self.listener.accept()[0])
                else:
                    self.read_frames(selected.fileobj, selected.data)


class Follower(Endpoint):
    """Saves all entries of an iteration with one fdatasync."""

    def __init__(self, options):
        super().__init__(options, options.port + 1)
        self.log = os.open(options.data_dir / f"host-floor-{options.index}.log", os.O_RDWR | os.O_CREAT)
        self.log_position = 0
        self.is_saved = True
        os.write(self.log, bytes(LOG_BYTES))
        os.fsync(self.log)

    def handle_frame(self, connection, _kind, key):
        self.log_position = (self.log_position + len(self.payload)) % (LOG_BYTES - len(self.payload))
        os.pwrite(self.log, self.payload, self.log_position)
        self.is_saved = False
        self.send_frame(connection, SAVED, key)

    def flush_frames(self):
        if not self.is_saved:
            os.fdatasync(self.log)
            self.is_saved = True
        super().flush_frames()


class Leader(Endpoint):
    """The sender and both leaders of one machine."""

    def __init__(self, options):
        super().__init__(options, options.port)
        self.unsaved_entries = set()
        self.output_times = {}
        self.serve_until(options.start_time - CONNECT_TIME_S)
        self.next_leader = self.connect_to_machine(options, 1, options.port)
        self.sender = self.connect_to_machine(options, -ENTRY_COUNT, options.port)
        self.followers = [self.connect_to_machine(options, distance, options.port + 1) for distance in (1, 2)]

    def connect_to_machine(self, options, distance, port):
        hosts = options.hosts.split(",")
        return self.add_connection(socket.create_connection((hosts[(options.index + distance) % len(hosts)], port)))

    def handle_frame(self, _connection, kind, key):
        number, entry_count = key
        if kind == BATCH:
            self.unsaved_entries.add(key)
            for follower in self.followers:
                self.send_frame(follower, ENTRY, key)
        elif kind == OUTPUT:
            self.output_times[number] = time.time()
        elif key in self.unsaved_entries:
            self.unsaved_entries.remove(key)
            if entry_count + 1 == ENTRY_COUNT:
                self.send_frame(self.sender, OUTPUT, key)
            else:
                self.send_frame(self.next_leader, BATCH, (number, entry_count + 1))


def run_machine(options):
    end_time = options.start_time + options.seconds
    if options.busy_percent > 0 and os.fork() == 0:
        fill_core(options.busy_percent, end_time)
        return
    if os.fork() == 0:
        Follower(options).serve_until(end_time + DRAIN_TIME_S)
        return
    machine = Leader(options)
    machine.serve_until(options.start_time)
    before = read_cpu_ticks()
    # Independent senders do not share a phase.
    first_time = options.start_time + options.index * 0.618 % 1 * INTERVAL_S
    due_times = [first_time + number * INTERVAL_S for number in range(int(options.seconds / INTERVAL_S))]
    for number, due_time in enumerate(due_times):
        machine.serve_until(due_time)
        machine.send_frame(machine.next_leader, BATCH, (number, 0))
    busy, steal, total = (new - old for old, new in zip(before, read_cpu_ticks(), strict=True))
    machine.serve_until(end_time + DRAIN_TIME_S)
    # An unanswered batch counts with the time until the end of the run.
    latencies = [machine.output_times.get(number, time.time()) - due for number, due in enumerate(due_times)]
    result = {
        "busyPercent": 100 * busy / total,
        "stealPercent": 100 * steal / total,
        "latenciesMs": [round(1000 * latency, 1) for latency in latencies],
    }
    print(json.dumps(result))


def format_percentiles(values):
    ordered = sorted(values)
    percentiles = (f"p{percent} {ordered[int(len(ordered) * percent / 100)]:.1f}" for percent in (50, 90, 99, 99.9))
    return f"{', '.join(percentiles)}, highest {ordered[-1]:.1f}"


def print_report(options):
    results = [json.loads(path.read_text()) for path in options.files]
    series = [result["latenciesMs"] for result in results]
    window_maxima = [
        max(latencies[start : start + WINDOW_BATCH_COUNT])
        for latencies in series
        for start in range(0, len(latencies), WINDOW_BATCH_COUNT)
    ]
    rows = {
        "busy without steal, percent": [result["busyPercent"] for result in results],
        "steal, percent": [result["stealPercent"] for result in results],
        "latency, ms": [latency for latencies in series for latency in latencies],
        f"highest of {WINDOW_BATCH_COUNT} batches, ms": window_maxima,
        "p99 of each sender, ms": [sorted(latencies)[len(latencies) * 99 // 100] for latencies in series],
    }
    for name, values in rows.items():
        print(f"{name}: {format_percentiles(values)}")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run")
    run.set_defaults(command=run_machine)
    run.add_argument("--hosts", required=True, help="the hosts of all machines, separated by commas")
    run.add_argument("--index", type=int, required=True)
    run.add_argument("--start-time", type=float, required=True, help="a Unix time at least 5 s after the last start")
    run.add_argument("--data-dir", type=Path, required=True)
    run.add_argument("--bind", default="")
    run.add_argument("--port", type=int, default=7300, help="the follower listens on the next one")
    run.add_argument("--seconds", type=int, default=30)
    run.add_argument("--busy-percent", type=int, default=0)
    run.add_argument("--batch-bytes", type=int, default=1024)
    report = commands.add_parser("report")
    report.set_defaults(command=print_report)
    report.add_argument("files", type=Path, nargs="+")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_options()
    parsed_options.command(parsed_options)
