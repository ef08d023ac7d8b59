"""Starts a cluster on this machine, runs the workload with process and disk faults, and checks the history."""

import argparse
import glob
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from check import check_directory
from commands import POSTRIDER, get_status, get_time_ms, record_command, save_record
from workload import Workload, add_load_arguments, wait_until

LIMITS = {
    "maxBacklogBytes": 16 << 20,
    "maxOutboxBytes": 16 << 20,
    "maxBriefcaseBytes": 24 << 20,
    "idleChannelMinutes": 3,
}
FAULTS = ["kill", "terminate", "pause", "reboot", "reboot_all", "restore_disk", "erase_disk", "recover", "drain"]


class LocalCluster:
    """Has one method `inject_NAME(machine)` for each fault."""

    def __init__(self, options):
        self.options = options
        self.directory = options.directory / "cluster"
        self.machines = [f"machine-{index}" for index in range(options.machines)]

    def start_nodes(self, executable=POSTRIDER):
        arguments = [f"--limit={name}={value}" for name, value in LIMITS.items()]
        arguments += [f"--data-dir={self.directory}", f"--machines={len(self.machines)}", "--allow-java-handlers"]
        return subprocess.Popen([executable, "cluster", "start", *arguments], stdout=subprocess.DEVNULL)

    def get_pid(self, machine):
        return int((self.directory / f"logs/{machine}-node-0.pid").read_text().split()[0])

    def stop_machines(self, machines, signal_number=signal.SIGKILL, is_reboot=False):
        """A reboot also deletes the watermarks, which a node keeps in shared memory."""
        pids = [self.get_pid(machine) for machine in machines]
        files = [path for pid in pids for path in list_open_files(pid)]
        for pid in pids:
            os.kill(pid, signal_number)
        wait_until(lambda: not any(list_open_files(pid) for pid in pids), 30)
        for path in files:
            if is_reboot and path.match("/dev/shm/postrider-*/*"):
                path.unlink()

    def wait_until_repaired(self):
        wait_until(lambda: get_status(self.options.cluster).get("underReplicatedShards") == [], 120)

    def record_command(self, *arguments):
        record_command(self.options.cluster, self.options.output_directory, *arguments)

    @contextmanager
    def record_outage(self):
        start_ms = get_time_ms()
        yield
        save_record(self.options.output_directory, "outage", startMs=start_ms)

    def inject_kill(self, machine):
        self.stop_machines([machine])
        time.sleep(random.choice([0, 5, 40]))

    def inject_terminate(self, machine):
        self.stop_machines([machine], signal.SIGTERM)

    def inject_pause(self, machine):
        os.kill(self.get_pid(machine), signal.SIGSTOP)
        time.sleep(random.choice([1, 3, 20]))
        os.kill(self.get_pid(machine), signal.SIGCONT)

    def inject_reboot(self, machine):
        self.stop_machines([machine], is_reboot=True)

    def inject_reboot_all(self, _):
        with self.record_outage():
            self.stop_machines(self.machines, is_reboot=True)
            self.start_nodes().wait()

    def inject_restore_disk(self, machine):
        backup = self.options.directory / "backup"
        self.stop_machines([machine])
        shutil.copytree(self.directory / machine, backup)
        self.start_nodes().wait()
        time.sleep(5)
        self.inject_erase_disk(machine)
        backup.rename(self.directory / machine)

    def inject_erase_disk(self, machine):
        self.stop_machines([machine], is_reboot=True)
        shutil.rmtree(self.directory / machine)

    def inject_recover(self, machine):
        """Reboots a second machine while `machine` is paused, and then replaces the disk of `machine`."""
        with self.record_outage():
            os.kill(self.get_pid(machine), signal.SIGSTOP)
            self.inject_reboot(random.choice([other for other in self.machines if other != machine]))
            launcher = self.start_nodes()
            time.sleep(20)
            self.record_command("recover", "--trust-disks")
        launcher.kill()
        launcher.wait()
        self.inject_erase_disk(machine)

    def inject_drain(self, machine):
        self.record_command("drain", "--machine", machine)
        self.inject_erase_disk(machine)

    def inject_faults(self, workload):
        while workload.is_sending():
            for fault in random.sample(self.options.faults, len(self.options.faults)):
                time.sleep(random.uniform(2, 10))
                if not workload.is_sending():
                    return
                machine, start_ms = random.choice(self.machines), get_time_ms()
                print(f"{start_ms}: {fault} {machine}", flush=True)
                getattr(self, f"inject_{fault}")(machine)
                self.start_nodes().wait()
                self.wait_until_repaired()
                save_record(self.options.output_directory, "fault", name=fault, machine=machine, startMs=start_ms)


def list_open_files(pid):
    paths = []
    for descriptor in glob.glob(f"/proc/{pid}/fd/*"):
        with suppress(OSError):
            paths.append(Path(descriptor).readlink())
    return paths


def record_history(options):
    cluster = LocalCluster(options)
    try:
        cluster.start_nodes(options.upgrade_from).wait()
        workload = Workload(options)
        with ThreadPoolExecutor() as executor:
            future = executor.submit(workload.record_history)
            time.sleep(options.first_fault_seconds)
            cluster.inject_faults(workload)
            future.result()
    finally:
        subprocess.run([POSTRIDER, "cluster", "stop", f"--data-dir={cluster.directory}"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and the history")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--first-fault-seconds", type=int, default=30, help="the duration of the load without faults")
    parser.add_argument("--upgrade-from", default=POSTRIDER, help="the bin/postrider for the first start of the nodes")
    add_load_arguments(parser)
    options = parser.parse_args()
    options.cluster = str(options.directory / "cluster/operator.json")
    options.output_directory = options.directory / "history"
    options.directory.mkdir(parents=True)
    record_history(options)
    sys.exit(1 if check_directory(options.output_directory) else 0)
