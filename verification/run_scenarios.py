"""Runs the scenarios in parallel, each in its own namespaces and on its own cores.

The upgrade scenario runs once for each earlier release, which is built from the git history.
"""

import argparse
import os
import queue
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
COMMITS_BY_RELEASE = {"0.4.0": "031e356", "0.5.0": "f5678a6e"}
CORES_PER_SCENARIO = 4
TIMEOUT_SECONDS = 900
# The PID namespace ends every node of a scenario with it.
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
# The shell stays the first process, so that it reaps detached nodes.
SET_UP_SCRIPT = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?'


def build_release(release):
    home = DIRECTORY.parent / "target/releases" / release
    if not home.exists():
        archive = subprocess.check_output(["git", "archive", COMMITS_BY_RELEASE[release]], cwd=DIRECTORY.parent)
        home.mkdir(parents=True)
        subprocess.run(["tar", "-x", "-C", home], input=archive, check=True)
    return build_tree(home)


def build_tree(home):
    subprocess.run([home / "bin/postrider", "--version"], check=True)
    return home


def list_test_ids(suite):
    if isinstance(suite, unittest.TestCase):
        return [suite.id()]
    return [test_id for child in suite for test_id in list_test_ids(child)]


def run_scenario(test_id, previous_home, free_core_sets):
    cores = free_core_sets.get()
    command = ["timeout", "--signal=KILL", str(TIMEOUT_SECONDS), "taskset", "-c", ",".join(map(str, cores))]
    command += [*UNSHARE_COMMAND, "sh", "-c", SET_UP_SCRIPT, "sh", sys.executable, "-m", "unittest", test_id]
    environment = {**os.environ, "POSTRIDER_PREVIOUS_HOME": str(previous_home or "")}
    start_time = time.monotonic()
    result = subprocess.run(
        command, cwd=DIRECTORY, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace"
    )
    free_core_sets.put(cores)
    label = test_id + (f" from {previous_home.name}" if previous_home else "")
    outcome = "passed" if result.returncode == 0 else f"FAILED with status {result.returncode}\n{result.stdout[-6000:]}"
    print(f"{label} ({time.monotonic() - start_time:.0f} s): {outcome}", flush=True)
    return result.returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("filters", nargs="*", default=[""], help="run only the scenarios whose id contains one")
    filters = parser.parse_args().filters
    test_ids = list_test_ids(unittest.defaultTestLoader.discover(str(DIRECTORY), "scenario_*.py"))
    test_ids = [test_id for test_id in test_ids if any(text in test_id for text in filters)]
    upgrade_ids = [test_id for test_id in test_ids if test_id.startswith("scenario_upgrade.")]

    build_tree(DIRECTORY.parent)
    runs = [(test_id, build_release(release)) for test_id in upgrade_ids for release in COMMITS_BY_RELEASE]
    runs += [(test_id, None) for test_id in test_ids if test_id not in upgrade_ids]
    cores = sorted(os.sched_getaffinity(0))
    worker_count = max(1, len(cores) // CORES_PER_SCENARIO)
    free_core_sets = queue.Queue()
    for index in range(worker_count):
        free_core_sets.put(cores[index::worker_count])
    with ThreadPoolExecutor(worker_count) as executor:
        results = list(executor.map(lambda run: run_scenario(*run, free_core_sets), runs))
    print(f"scenarios: {results.count(True)} passed, {results.count(False)} failed")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
