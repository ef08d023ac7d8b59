"""Runs the format checks, static analysis and tests in parallel, on the cores of this process's affinity mask.

A check whose tool is missing is skipped and listed at the end, unless CI is set.
"""

import argparse
import importlib.util
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing
from dataclasses import replace
from itertools import islice, takewhile

from . import plan, scheduler
from .job import ROOT, supports_namespaces

LOG_DIRECTORY = ROOT / "target/verify-logs"
# Some tests skip themselves, or a part of their checks, without the last four.
TOOLS = ("black", "flake8", "npx", "shellcheck", "chromium", "promtool", "tmux", "mosquitto_pub")
MAX_FAILURE_LINE_COUNT = 60
FRAMEWORK_FRAME_PATTERN = re.compile(r"\s+(at )?(org\.junit|net\.jqwik|java\.base|jdk\.internal|org\.assertj)")


def parse_arguments():
    parser = argparse.ArgumentParser(prog="bin/verify", description=__doc__)
    parser.add_argument(
        "patterns",
        nargs="*",
        metavar="PATTERN",
        help="a stage (a module, lint, analysis, scenario, distribution, verification), or a case-insensitive "
        "regular expression for a part of a job's name, such as timer or 'simulator/.*move'; default: all jobs",
    )
    parser.add_argument("--list", action="store_true", help="print the names of the selected jobs, and run none")
    parser.add_argument("--repeat", type=int, default=1, metavar="N", help="run each selected job N times")
    parser.add_argument("--since", metavar="COMMIT", help="analyze only the Java files that changed since COMMIT")
    parser.add_argument("--record-durations", action="store_true", help="update the durations that order the queue")
    arguments = parser.parse_args()
    if arguments.repeat < 1:
        parser.error(f"--repeat is {arguments.repeat}; expected at least 1")
    if arguments.record_durations and (arguments.patterns or arguments.repeat > 1):
        parser.error("--record-durations needs one run of all jobs")
    try:
        return arguments, plan.select_jobs(arguments.patterns, arguments.since)
    except (ValueError, re.error, subprocess.CalledProcessError) as error:
        parser.error(str(error))


def list_missing_tools():
    availability = {tool: shutil.which(tool) for tool in TOOLS}
    availability |= {"numpy": importlib.util.find_spec("numpy"), "namespaces": supports_namespaces()}
    return [tool for tool, is_available in availability.items() if not is_available]


def print_failure(result):
    lines = result.log_file.read_text(errors="replace").splitlines()
    lines = [line[:400] for line in lines if not FRAMEWORK_FRAME_PATTERN.match(line)]
    # JUnit lists its failures after the output of all tests.
    first_index = next((index for index, line in enumerate(lines) if line.startswith("Failures (")), None)
    excerpt = lines[-MAX_FAILURE_LINE_COUNT:]
    if first_index is not None:
        failure_lines = takewhile(lambda line: not line.startswith("Test run finished"), lines[first_index:])
        excerpt = islice(failure_lines, MAX_FAILURE_LINE_COUNT)
    print(f"\n== FAILED with status {result.exit_code}: {result.job.name} ({result.log_file})", *excerpt, sep="\n")


def print_stage_times(results, start_time):
    print(f"\n{'stage':<14}{'jobs':>6}{'start s':>9}{'end s':>9}{'sum s':>9}{'CPU s':>9}")
    for stage in dict.fromkeys(result.job.stage for result in sorted(results, key=lambda result: result.start_time)):
        members = [result for result in results if result.job.stage == stage]
        seconds = [
            min(result.start_time for result in members) - start_time,
            max(result.end_time for result in members) - start_time,
            sum(result.seconds for result in members),
            sum(result.cpu_seconds for result in members),
        ]
        print(f"{stage:<14}{len(members):>6}" + "".join(f"{value:>9.0f}" for value in seconds))


def main():
    arguments, selected_jobs = parse_arguments()
    if arguments.list:
        print(*(job.name for job in selected_jobs), sep="\n")
        return 0
    missing_tools = list_missing_tools()
    if missing_tools and os.environ.get("CI"):
        sys.exit(f"verify: CI needs these tools: {' '.join(missing_tools)}")
    jobs = [job for job in selected_jobs if set(job.required_tools).isdisjoint(missing_tools)]
    skipped_count = len(selected_jobs) - len(jobs)
    jobs += [replace(job, name=f"{job.name}#{index}") for index in range(2, arguments.repeat + 1) for job in jobs]
    jobs = plan.add_dependencies(jobs)
    shutil.rmtree(LOG_DIRECTORY, ignore_errors=True)
    if not arguments.patterns:
        plan.delete_build_output()

    start_time = time.monotonic()
    cores = sorted(os.sched_getaffinity(0))
    print(f"verify: {len(jobs)} jobs on {len(cores)} cores, with logs in {LOG_DIRECTORY}")
    results = []
    with closing(scheduler.run_jobs(jobs, cores, LOG_DIRECTORY, "namespaces" not in missing_tools)) as finished:
        for result in finished:
            results.append(result)
            outcome = "FAILED" if result.exit_code else "passed"
            times = f"{result.seconds:.0f} s, {result.cpu_seconds:.0f} CPU s"
            progress = f"{len(results)}/{len(jobs)} at {result.end_time - start_time:.0f} s"
            print(f"[{progress}] {outcome} {result.job.name} ({times})")
    if arguments.record_durations:
        scheduler.write_durations(results)

    failures = [result for result in results if result.exit_code]
    for result in failures:
        print_failure(result)
    print_stage_times(results, start_time)
    print(f"\nverify: {time.monotonic() - start_time:.0f} s in total")
    if missing_tools:
        print(f"verify: skipped the checks that need these missing tools: {' '.join(missing_tools)}")
    if len(results) < len(jobs):
        print(f"verify: {len(jobs) - len(results)} jobs did not run, because a build failed")
    for result in failures:
        print(f"verify: FAILED {result.job.name}")
    counts = [(0, 0, skipped_count), *(result.count_tests() for result in results)]
    passed_count, failed_count, skipped_count = map(sum, zip(*counts))
    print(f"{passed_count} passed, {failed_count} failed" + (f", {skipped_count} skipped" if skipped_count else ""))
    return 1 if failures else 0


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    # Jobs have their own process groups, so only this process can stop them.
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    sys.exit(main())
