"""Starts, stops and signals the nodes of a cluster on this machine, and limits the size of their disks."""

import glob
import os
import re
import shutil
import signal
import socket
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

from commands import POSTRIDER, get_status, wait_until

DISK_BYTES = 8 << 30


class LocalCluster:
    """With `has_own_disks`, each machine gets a tmpfs. That needs the right to mount, as under `unshare -rm`."""

    def __init__(self, directory, machine_count, arguments=(), has_own_disks=False):
        self.directory = directory
        self.operator_file = str(directory / "operator.json")
        self.machines = [f"machine-{index}" for index in range(machine_count)]
        self.arguments = [f"--data-dir={directory}", f"--machines={machine_count}", *arguments]
        self.disks = [directory / machine for machine in self.machines] if has_own_disks else []

    def __enter__(self):
        for disk in self.disks:
            disk.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", disk], check=True)
        return self

    def __exit__(self, *_):
        self.stop_machines(self.machines, is_reboot=True)
        for disk in self.disks:
            subprocess.run(["umount", "--lazy", disk], check=True)

    def start_nodes(self, executable=POSTRIDER):
        return subprocess.Popen([executable, "cluster", "start", *self.arguments], stdout=subprocess.DEVNULL)

    @contextmanager
    def run_copy(self, machine, site, data_directory):
        """Runs `postrider node` on a copy of the machine's directory, at another port."""
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        command = [POSTRIDER, "node", f"--cluster={self.directory}/node.json", f"--data-dir={data_directory}"]
        command += [f"--bind={address}", f"--machine={machine}", f"--site={site}"]
        with (self.directory / "logs/copies.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        try:
            yield
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def kill_workers(self, machines):
        for pid in self.list_pids(machines):
            children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True).stdout
            for worker_pid in children.split():
                with suppress(ProcessLookupError):
                    os.kill(int(worker_pid), signal.SIGKILL)

    def list_pids(self, machines):
        """Omits a process that has ended, even if another process has its id now."""
        paths = (path for machine in machines for path in sorted(self.directory.glob(f"logs/{machine}-node-*.pid")))
        pids = (int(path.read_text().split()[0]) for path in paths)
        return [pid for pid in pids if any(self.directory.resolve() in path.parents for path in list_open_files(pid))]

    def signal_machines(self, machines, signal_number):
        for pid in self.list_pids(machines):
            os.kill(pid, signal_number)

    def stop_machines(self, machines, signal_number=signal.SIGKILL, is_reboot=False):
        """A reboot also deletes the watermarks, which a node keeps in shared memory."""
        pids = self.list_pids(machines)
        files = {path for pid in pids for path in list_open_files(pid)}
        self.signal_machines(machines, signal_number)
        wait_until(lambda: not any(list_open_files(pid) for pid in pids), 30)
        for path in files:
            if is_reboot and path.match("/dev/shm/postrider-*/*"):
                path.unlink(missing_ok=True)

    def erase_disks(self, machines):
        self.stop_machines(machines, is_reboot=True)
        for node_directory in [path for machine in machines for path in self.directory.glob(f"{machine}/node-*")]:
            shutil.rmtree(node_directory)

    def resize_disk(self, machine, size_bytes):
        options = ["--options-mode=ignore", "-o", f"remount,size={size_bytes}"]
        subprocess.run(["mount", *options, self.directory / machine], check=True)

    def fill_disk(self, machine, is_exhausted):
        """Leaves 128 MiB, which is below the limit for sends, or with `is_exhausted` no space at all."""
        self.resize_disk(machine, shutil.disk_usage(self.directory / machine).used + (128 << 20))
        with suppress(OSError), (self.directory / machine / "filler").open("ab", buffering=0) as filler:
            while is_exhausted:
                filler.write(bytes(1 << 20))

    def free_disk(self, machine):
        (self.directory / machine / "filler").unlink()
        self.resize_disk(machine, DISK_BYTES)

    def list_logged_errors(self):
        """Returns each ERROR line with the next one, which names its exception."""
        texts = (path.read_text() for path in sorted(self.directory.glob("logs/machine-*.log")))
        return [error for text in texts for error in re.findall(r".* ERROR .*\n.*", text)]

    def get_status(self):
        return get_status(self.operator_file)

    def wait_until_repaired(self):
        wait_until(lambda: self.get_status().get("underReplicatedShards") == [], 120)


def list_open_files(pid):
    paths = []
    for descriptor in glob.glob(f"/proc/{pid}/fd/*"):
        with suppress(OSError):
            paths.append(Path(descriptor).readlink())
    return paths
