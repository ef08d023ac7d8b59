"""Runs jobs from one queue, longest first, each on cores that no other job uses."""

import os
from pathlib import Path

from .job import RunningJob

DURATIONS_FILE = Path(__file__).with_name("durations.tsv")
# Only longer jobs are recorded, so a new job starts after those.
DEFAULT_SECONDS = 15


def read_durations():
    rows = (line.split("\t") for line in DURATIONS_FILE.read_text().splitlines())
    return {name: int(seconds) for name, seconds in rows}


def write_durations(results):
    durations = {result.job.name: round(result.seconds) for result in results}
    rows = [f"{name}\t{seconds}\n" for name, seconds in sorted(durations.items()) if seconds > DEFAULT_SECONDS]
    DURATIONS_FILE.write_text("".join(rows))


def sort_by_priority(jobs, durations):
    """The priority of a job is the duration of the longest chain of jobs that it begins."""

    def compute_priority(job):
        dependents = (other for other in jobs if job in other.dependencies)
        return durations.get(job.name, DEFAULT_SECONDS) + max(map(compute_priority, dependents), default=0)

    return sorted(jobs, key=compute_priority, reverse=True)


def run_jobs(jobs, cores, log_directory, has_namespaces):
    """Yields each job's result as it ends. A job does not run unless all of its dependencies have passed."""
    pending_jobs = sort_by_priority(jobs, read_durations())
    passed_jobs = set()
    free_cores = list(cores)
    runs_by_pid = {}
    try:
        while True:
            for job in [job for job in pending_jobs if passed_jobs.issuperset(job.dependencies)]:
                core_count = min(job.core_count, len(cores))
                # Narrower jobs must not overtake this one, or it would never get its cores.
                if core_count > len(free_cores):
                    break
                reserved_cores, free_cores = free_cores[:core_count], free_cores[core_count:]
                pending_jobs.remove(job)
                run = RunningJob(job, reserved_cores, log_directory / f"{job.name}.log", has_namespaces)
                runs_by_pid[run.process.pid] = run, reserved_cores
            if not runs_by_pid:
                return
            pid, wait_status, usage = os.wait4(-1, 0)
            run, reserved_cores = runs_by_pid.pop(pid)
            result = run.finish(wait_status, usage)
            free_cores += reserved_cores
            if result.exit_code == 0:
                passed_jobs.add(result.job)
            yield result
    finally:
        for run, _ in runs_by_pid.values():
            run.stop()
