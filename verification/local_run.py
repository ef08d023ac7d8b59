"""Starts a cluster on this machine, runs the workload with process and disk faults, and checks the history."""

import argparse
import random
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from check import check_directory
from commands import get_time_ms, record_command, save_record
from history import group_by
from local_cluster import LocalCluster
from workload import Workload, add_load_arguments

LIMITS = {
    "maxBacklogBytes": 16 << 20,
    "maxOutboxBytes": 16 << 20,
    "maxBriefcaseBytes": 24 << 20,
    "idleChannelMinutes": 3,
}
DEFAULT_FAULTS = """kill kill_workers terminate pause slow reboot reboot_all restore_disk erase_disk clone replace
    recover drain drain_node""".split()


class FaultInjector:
    """Has one method `inject_NAME(machines)` for each fault. The machines form one failure domain."""

    def __init__(self, cluster, options):
        self.cluster = cluster
        self.options = options

    def record_command(self, *arguments):
        record_command(self.options.cluster, self.options.output_directory, *arguments)

    @contextmanager
    def record_outage(self):
        start_ms = get_time_ms()
        yield
        save_record(self.options.output_directory, "outage", startMs=start_ms)

    def inject_kill(self, machines):
        self.cluster.stop_machines(machines)
        time.sleep(random.choice([0, 5, 40]))

    def inject_kill_workers(self, machines):
        for _ in range(3):
            self.cluster.kill_workers(machines)
            time.sleep(2)

    def inject_terminate(self, machines):
        self.cluster.stop_machines(machines, signal.SIGTERM)

    def inject_pause(self, machines):
        self.cluster.signal_machines(machines, signal.SIGSTOP)
        time.sleep(random.choice([1, 3, 20]))
        self.cluster.signal_machines(machines, signal.SIGCONT)

    def inject_slow(self, machines):
        """Lets the nodes run for a quarter of each period, for 15 s."""
        period_seconds = random.choice([0.1, 0.2, 0.4])
        for _ in range(int(15 / period_seconds)):
            self.cluster.signal_machines(machines, signal.SIGSTOP)
            time.sleep(0.75 * period_seconds)
            self.cluster.signal_machines(machines, signal.SIGCONT)
            time.sleep(0.25 * period_seconds)

    def inject_clone(self, machines):
        """Starts a copy of a node while the original is paused, and then lets both run."""
        machine, copy = random.choice(machines), self.options.directory / "copy"
        site = next(node["site"] for node in self.cluster.get_status()["nodes"] if node["machine"] == machine)
        self.cluster.signal_machines([machine], signal.SIGSTOP)
        shutil.copytree(self.cluster.directory / machine, copy)
        with self.cluster.run_copy(machine, site, copy):
            time.sleep(random.choice([0, 20, 20]))
            self.cluster.signal_machines([machine], signal.SIGCONT)
            time.sleep(10)
        shutil.rmtree(copy)
        for marker in (self.cluster.directory / machine).glob("node-*/superseded"):
            marker.unlink()

    def inject_replace(self, machines):
        """Destroys a machine and drains it, before an empty one takes its name."""
        machine = random.choice(machines)
        self.cluster.erase_disks([machine])
        self.record_command("drain", "--machine", machine)

    def inject_reboot(self, machines):
        self.cluster.stop_machines(machines, is_reboot=True)

    def inject_reboot_all(self, _):
        with self.record_outage():
            self.inject_reboot(self.cluster.machines)
            self.cluster.start_nodes().wait()

    def inject_restore_disk(self, machines):
        backup = self.options.directory / "backup"
        self.cluster.stop_machines(machines)
        for machine in machines:
            shutil.copytree(self.cluster.directory / machine, backup / machine)
        self.cluster.start_nodes().wait()
        time.sleep(5)
        self.cluster.erase_disks(machines)
        shutil.copytree(backup, self.cluster.directory, dirs_exist_ok=True)
        shutil.rmtree(backup)

    def inject_erase_disk(self, machines):
        self.cluster.erase_disks(machines)

    def inject_fill_disk(self, machines):
        machines, is_exhausted = random.choice([machines, self.cluster.machines]), random.random() < 0.7
        with self.record_outage():
            for machine in machines:
                self.cluster.fill_disk(machine, is_exhausted)
            time.sleep(15)
            for machine in machines:
                self.cluster.free_disk(machine)

    def inject_recover(self, machines):
        """Reboots another machine while `machines` are paused, and then replaces the disks of `machines`."""
        with self.record_outage():
            self.cluster.signal_machines(machines, signal.SIGSTOP)
            self.inject_reboot([random.choice([other for other in self.cluster.machines if other not in machines])])
            launcher = self.cluster.start_nodes()
            time.sleep(20)
            self.record_command("recover", "--trust-disks")
        launcher.kill()
        launcher.wait()
        self.cluster.erase_disks(machines)

    def inject_drain(self, machines):
        machine = random.choice(machines)
        self.record_command("drain", "--machine", machine)
        self.cluster.erase_disks([machine])

    def inject_drain_node(self, machines):
        nodes = self.cluster.get_status()["nodes"]
        node = random.choice([node for node in nodes if node["machine"] in machines and node["state"] == "up"])
        self.record_command("drain", "--node", node["id"])
        self.cluster.stop_machines([node["machine"]])
        shutil.rmtree(node["dataDir"])

    def inject_faults(self, workload):
        nodes_by_domain = group_by(self.cluster.get_status()["nodes"], self.options.failure_domain)
        domains = [sorted({node["machine"] for node in nodes}) for nodes in nodes_by_domain.values()]
        for fault, machines in zip(shuffle_repeatedly(self.options.faults), shuffle_repeatedly(domains)):
            time.sleep(random.uniform(2, 10))
            if not workload.is_sending():
                return
            start_ms = get_time_ms()
            print(f"{start_ms}: {fault}", *machines, flush=True)
            getattr(self, f"inject_{fault}")(machines)
            self.cluster.start_nodes().wait()
            self.cluster.wait_until_repaired()
            save_record(self.options.output_directory, "fault", name=fault, machines=machines, startMs=start_ms)


def shuffle_repeatedly(items):
    while True:
        yield from random.sample(items, len(items))


def record_history(options):
    """Returns the errors that the nodes logged."""
    arguments = [f"--limit={name}={value}" for name, value in LIMITS.items()] + ["--allow-java-handlers"]
    arguments += [f"--nodes-per-machine={options.nodes_per_machine}", f"--failure-domain={options.failure_domain}"]
    has_own_disks = "fill_disk" in options.faults
    with LocalCluster(options.directory / "cluster", options.machines, arguments, has_own_disks) as cluster:
        cluster.start_nodes().wait()
        workload = Workload(options)
        with ThreadPoolExecutor() as executor:
            future = executor.submit(workload.record_history)
            time.sleep(options.first_fault_seconds)
            FaultInjector(cluster, options).inject_faults(workload)
            future.result()
        return cluster.list_logged_errors()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and the history")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--nodes-per-machine", type=int, default=1)
    parser.add_argument("--failure-domain", choices=["machine", "site"], default="machine", help="what a fault hits")
    parser.add_argument("--faults", nargs="+", choices=[*DEFAULT_FAULTS, "fill_disk"], default=DEFAULT_FAULTS)
    parser.add_argument("--first-fault-seconds", type=int, default=30, help="the duration of the load without faults")
    add_load_arguments(parser)
    options = parser.parse_args()
    options.cluster = str(options.directory / "cluster/operator.json")
    options.output_directory = options.directory / "history"
    options.directory.mkdir(parents=True)
    node_errors = record_history(options)
    print(f"the nodes logged {len(node_errors)} errors", *node_errors[:10], sep="\n")
    sys.exit(1 if check_directory(options.output_directory) else 0)
