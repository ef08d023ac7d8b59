"""A command of the test suite, and its execution in namespaces of its own."""

import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "postrider"
TIMEOUT_SECONDS = 900
BACKGROUND_TIMEOUT_SECONDS = 3600
# The PID namespace ends every node of a job with it.
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
JUNIT_COUNT_PATTERN = re.compile(r"^\[ +(\d+) tests (successful|failed|skipped|aborted) +\]$", re.MULTILINE)
UNITTEST_COUNT_PATTERN = re.compile(r"^Ran (\d+) tests? in ", re.MULTILINE)


@dataclass(eq=False)
class Job:
    """`name` is STAGE/ITEM. A variable with the value None in `environment` is removed.

    The result of a job that `is_real_time` depends on the CPU time that it gets. One that `is_isolated` has no network.
    """

    name: str
    command: list
    core_count: int = 1
    dependencies: list = field(default_factory=list)
    directory: Path = ROOT
    environment: dict = field(default_factory=dict)
    is_real_time: bool = False
    is_isolated: bool = False
    required_tools: tuple = ()

    @property
    def stage(self):
        return self.name.split("/")[0]


@dataclass
class Result:
    job: Job
    start_time: float
    end_time: float
    cpu_seconds: float
    exit_code: int
    log_file: Path

    @property
    def seconds(self):
        return self.end_time - self.start_time

    def count_tests(self):
        """Returns the numbers of passed, failed and skipped tests. A job without a test framework is one test."""
        output = self.log_file.read_text(errors="replace")
        counts = {outcome: int(count) for count, outcome in JUNIT_COUNT_PATTERN.findall(output)}
        failed_count = max(counts.get("failed", 0), int(self.exit_code != 0))
        if counts:
            return counts["successful"], failed_count, counts["skipped"] + counts["aborted"]
        passed_count = int((UNITTEST_COUNT_PATTERN.findall(output) or [1])[-1])
        return 0 if failed_count else passed_count, failed_count, 0


def supports_namespaces():
    command = [*UNSHARE_COMMAND, "ip", "link", "set", "lo", "up"]
    return bool(shutil.which("unshare")) and subprocess.run(command, capture_output=True).returncode == 0


def wrap_in_namespaces(command, temporary_directory):
    """Nodes and JVMs name files in /tmp by process id and delete those of unknown processes, so /tmp is private too."""
    steps = [["ip", "link", "set", "lo", "up"], ["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"]]
    for path in (ROOT, CACHE_DIRECTORY, Path.home(), Path(os.environ["JAVA_HOME"])):
        if path.is_relative_to("/tmp") and path.exists():
            mount_point = temporary_directory / path.relative_to("/tmp")
            steps += [["mkdir", "-p", str(mount_point)], ["mount", "--rbind", str(path), str(mount_point)]]
    steps.append(["mount", "--rbind", str(temporary_directory), "/tmp"])
    # The shell stays the first process, so that it reaps detached nodes.
    script = " && ".join(map(shlex.join, steps)) + ' && unset TMPDIR && "$@"; exit $?'
    return [*UNSHARE_COMMAND, "sh", "-c", script, "sh", *command]


class RunningJob:
    def __init__(self, job, cores, log_file, has_namespaces, is_background):
        self.job, self.log_file = job, log_file
        self.temporary_directory = Path(tempfile.mkdtemp(prefix="postrider-verify-"))
        command = job.command
        visible_directory = self.temporary_directory
        if job.is_isolated and has_namespaces:
            command = wrap_in_namespaces(command, self.temporary_directory)
            visible_directory = Path("/tmp")
        command = ["taskset", "-c", ",".join(map(str, cores)), *command]
        if is_background:
            command = ["chrt", "--idle", "0", *command]
        timeout_seconds = BACKGROUND_TIMEOUT_SECONDS if is_background else TIMEOUT_SECONDS
        command = ["timeout", "--verbose", "--kill-after=10", str(timeout_seconds), *command]
        variables = {**os.environ, **job.environment}
        if job.is_real_time or job.is_isolated:
            # Clients save the addresses of each test cluster. The tools of other jobs need their own caches.
            variables["XDG_CACHE_HOME"] = str(visible_directory / "cache")
        self.start_time = time.monotonic()
        log_file.parent.mkdir(parents=True, exist_ok=True)
        with log_file.open("w") as log:
            self.process = subprocess.Popen(
                command,
                cwd=job.directory,
                env={name: value for name, value in variables.items() if value is not None},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # A new session would be a scheduling group of its own, in which priorities have no effect.
                process_group=0,
            )

    def finish(self, wait_status, usage):
        """Takes the result of `os.wait4` for the job's process."""
        self.process.returncode = os.waitstatus_to_exitcode(wait_status)
        end_time = time.monotonic()
        self.stop()
        cpu_seconds = usage.ru_utime + usage.ru_stime
        return Result(self.job, self.start_time, end_time, cpu_seconds, self.process.returncode, self.log_file)

    def stop(self):
        """SIGTERM lets a script stop its detached cluster. `timeout` passes it on, and kills the script 10 s later."""
        self.process.terminate()
        self.process.wait()
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        shutil.rmtree(self.temporary_directory, ignore_errors=True)
