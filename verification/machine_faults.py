"""Runs this machine's node, and injects its part of a fault schedule that all machines compute from the same seed.

It changes the machine's routes and clock, so it needs root and a disposable machine.
"""

import argparse
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from commands import POSTRIDER, get_time_ms, save_record

# A fault outlasts the bound of check_availability, so a cluster that only waits for its end fails.
FAULT_SECONDS = 18
PERIOD_SECONDS = 30
COPY_PORT = 7500
NODE_FAULTS = "kill kill_workers terminate pause slow load_cpu reboot erase_disk restore_disk clone clock_jump".split()
NETWORK_FAULTS = "isolate isolate_from_nodes isolate_from_clients drop_outgoing drop_incoming cut_link".split()


@dataclass
class Fault:
    name: str
    machine: str
    peer: str
    start_ms: int

    def list_cut_links(self, machines, client):
        """Returns the (source, destination) pairs whose packets are dropped."""
        outgoing = [(self.machine, other) for other in machines if other != self.machine]
        incoming = [(other, machine) for machine, other in outgoing]
        return {
            "isolate": [*outgoing, *incoming, (self.machine, client)],
            "isolate_from_nodes": outgoing + incoming,
            "isolate_from_clients": [(self.machine, client)],
            "drop_outgoing": outgoing,
            "drop_incoming": incoming,
            "cut_link": [(self.machine, self.peer), (self.peer, self.machine)],
        }[self.name]


def draw_schedule(options):
    generator, names = random.Random(options.seed), []
    for index in range(options.seconds // PERIOD_SECONDS):
        names = names or generator.sample(options.faults, len(options.faults))
        start_ms = options.start_ms + index * PERIOD_SECONDS * 1000
        yield Fault(names.pop(), *generator.sample(options.machines, 2), start_ms)


def list_descendants(pid):
    children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True).stdout.split()
    return [descendant for child in map(int, children) for descendant in [child, *list_descendants(child)]]


def signal_processes(pids, signal_number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class Node:
    """A `postrider node` command with its child processes."""

    def __init__(self, data_directory, port, arguments):
        self.data_directory = data_directory
        self.command = [POSTRIDER, "node", f"--data-dir={data_directory}", f"--bind=0.0.0.0:{port}", *arguments]
        self.process = subprocess.Popen(self.command)

    def start_if_stopped(self):
        if self.process.poll() is not None:
            self.process = subprocess.Popen(self.command)

    def list_pids(self):
        return [self.process.pid, *list_descendants(self.process.pid)] if self.process.poll() is None else []

    def kill_processes(self):
        signal_processes(self.list_pids(), signal.SIGKILL)
        self.process.wait()


class Machine:
    """Has one method `inject_NAME()` for each of NODE_FAULTS."""

    def __init__(self, options):
        self.options = options
        self.name = socket.gethostname()
        self.node = Node(options.data_directory / "node", 7400, options.node_arguments)

    def inject_kill(self):
        self.node.kill_processes()
        time.sleep(FAULT_SECONDS)

    def inject_kill_workers(self):
        for _ in range(3):
            signal_processes([pid for pid in self.node.list_pids() if is_worker(pid)], signal.SIGKILL)
            time.sleep(FAULT_SECONDS / 3)

    def inject_terminate(self):
        self.node.process.terminate()
        self.node.process.wait()

    def inject_pause(self):
        self.pause_node(FAULT_SECONDS, self.node.list_pids())

    def inject_slow(self):
        pids = self.node.list_pids()
        for _ in range(5 * FAULT_SECONDS):
            self.pause_node(0.15, pids)
            time.sleep(0.05)

    def inject_load_cpu(self):
        command = ["timeout", str(FAULT_SECONDS), "sha256sum", "/dev/zero"]
        for process in [subprocess.Popen(command) for _ in range(2 * len(os.sched_getaffinity(0)))]:
            process.wait()

    def pause_node(self, seconds, pids):
        signal_processes(pids, signal.SIGSTOP)
        time.sleep(seconds)
        signal_processes(pids, signal.SIGCONT)

    def inject_reboot(self):
        self.node.kill_processes()
        for watermark in Path("/dev/shm").glob("postrider-*/*"):
            watermark.unlink()

    def inject_erase_disk(self):
        self.inject_reboot()
        shutil.rmtree(self.node.data_directory)

    def copy_data_directory(self):
        """Leaves the node paused."""
        signal_processes(self.node.list_pids(), signal.SIGSTOP)
        return shutil.copytree(self.node.data_directory, self.options.data_directory / "copy")

    def inject_restore_disk(self):
        backup = self.copy_data_directory()
        signal_processes(self.node.list_pids(), signal.SIGCONT)
        time.sleep(5)
        self.inject_erase_disk()
        backup.rename(self.node.data_directory)

    def inject_clone(self):
        copy = Node(self.copy_data_directory(), COPY_PORT, self.options.node_arguments)
        time.sleep(FAULT_SECONDS * 2 / 3)
        signal_processes(self.node.list_pids(), signal.SIGCONT)
        time.sleep(FAULT_SECONDS / 3)
        copy.kill_processes()
        shutil.rmtree(copy.data_directory)
        (self.node.data_directory / "superseded").unlink(missing_ok=True)

    def inject_clock_jump(self):
        for offset_seconds in (25, -50, 25):
            time.clock_settime(time.CLOCK_REALTIME, time.time() + offset_seconds)
            time.sleep(FAULT_SECONDS / 3)

    def cut_links(self, fault):
        links = fault.list_cut_links(self.options.machines, self.options.client)
        addresses = [socket.gethostbyname(destination) for source, destination in links if source == self.name]
        for action, seconds in (("add", FAULT_SECONDS), ("del", 0)):
            for address in addresses:
                subprocess.run(["ip", "route", action, "blackhole", address], check=True)
            time.sleep(seconds)

    def run_schedule(self):
        """Skips the faults that have begun, so the command can be repeated after a power loss."""
        origin_seconds = time.monotonic() - time.time()
        for fault in [fault for fault in draw_schedule(self.options) if fault.start_ms > get_time_ms()]:
            time.sleep(max(0, origin_seconds + fault.start_ms / 1000 - time.monotonic()))
            print(fault, flush=True)
            if fault.name in NETWORK_FAULTS:
                self.cut_links(fault)
            elif fault.machine == self.name:
                getattr(self, f"inject_{fault.name}")()
                self.node.start_if_stopped()
        self.node.process.wait()


def is_worker(pid):
    with suppress(OSError):
        return b"io.postrider.script." in Path(f"/proc/{pid}/cmdline").read_bytes()


def record_schedule(options):
    for fault in draw_schedule(options):
        interval = {"startMs": fault.start_ms, "endMs": fault.start_ms + PERIOD_SECONDS * 1000}
        save_record(options.history_directory, "fault", name=fault.name, machines=[fault.machine], **interval)
        if fault.name == "clock_jump":
            save_record(options.history_directory, "clockSkew", **interval)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", nargs="+", required=True, help="the host names of all machines with a node")
    parser.add_argument("--client", required=True, help="the host name of the machine that runs the workload")
    parser.add_argument("--start-ms", type=int, required=True, help="the Unix time of the first fault")
    parser.add_argument("--seconds", type=int, default=480, help="the duration of the schedule")
    parser.add_argument("--seed", type=int, default=1)
    all_faults = NODE_FAULTS + NETWORK_FAULTS
    parser.add_argument("--faults", nargs="+", choices=all_faults, default=all_faults)
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--data-directory", type=Path, help="run a node with its data below this directory")
    role.add_argument("--history-directory", type=Path, help="only add the schedule to the workload's history")
    parser.add_argument("node_arguments", nargs="*", help="further arguments of `postrider node`, after --")
    options = parser.parse_args()
    if options.history_directory:
        record_schedule(options)
    else:
        Machine(options).run_schedule()
