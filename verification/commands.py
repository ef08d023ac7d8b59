"""Usage: commands.py OPERATOR_JSON HISTORY_DIRECTORY ARGUMENT... Runs and records a postrider command."""

import json
import subprocess
import sys
import time
import uuid
from pathlib import Path

POSTRIDER = str(Path(__file__).resolve().parents[1] / "bin/postrider")


def get_time_ms():
    return time.time_ns() // 1_000_000


def wait_until(condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.2)


def run_command(cluster, *arguments):
    return subprocess.run([POSTRIDER, *arguments, "--cluster", cluster], capture_output=True, text=True)


def get_status(cluster):
    """Returns an empty dictionary if no node answers."""
    return json.loads(run_command(cluster, "status", "--json").stdout or "{}")


def save_record(output_directory, operation, **fields):
    record = {"operation": operation, "endMs": get_time_ms(), **fields}
    (output_directory / f"{operation}-{uuid.uuid4()}.jsonl").write_text(json.dumps(record) + "\n")


def record_command(cluster, output_directory, command, *arguments):
    """For drain and recover, also records the cluster's status before and after. Returns the exit code."""
    changes_cluster = command in ("drain", "recover")
    before = get_status(cluster) if changes_cluster else None
    start_ms = get_time_ms()
    process = run_command(cluster, command, *arguments)
    fields = {"arguments": arguments, "startMs": start_ms, "endMs": get_time_ms(), "statusBefore": before}
    fields["result"] = {"exitCode": process.returncode, "stdout": process.stdout, "stderr": process.stderr}
    save_record(output_directory, command, **fields, statusAfter=get_status(cluster) if changes_cluster else None)
    return process.returncode


if __name__ == "__main__":
    sys.exit(record_command(sys.argv[1], Path(sys.argv[2]), *sys.argv[3:]))
