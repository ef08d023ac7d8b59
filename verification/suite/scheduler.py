"""Runs jobs from one queue, longest first, each on reserved cores."""

import os
from pathlib import Path

from .job import RunningJob

DURATIONS_FILE = Path(__file__).with_name("durations.tsv")
# Only longer jobs are recorded, so a new job starts after those.
DEFAULT_SECONDS = 15
# See journal/measurements/parallel-test-suite.md.
MIN_EXCLUSIVE_CORE_COUNT = 8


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


class JobQueue:
    """Reserves cores for its jobs, in the order of their priorities."""

    def __init__(self, jobs, cores, is_background=False):
        self.pending_jobs, self.free_cores, self.is_background = list(jobs), list(cores), is_background
        self.core_count = len(cores)

    def take_ready_jobs(self, passed_jobs):
        """Yields each job that can start, with its cores."""
        for job in [job for job in self.pending_jobs if passed_jobs.issuperset(job.dependencies)]:
            core_count = min(job.core_count, self.core_count)
            # Narrower jobs must not overtake this one, or it would never get its cores.
            if core_count > len(self.free_cores):
                return
            cores, self.free_cores = self.free_cores[:core_count], self.free_cores[core_count:]
            self.pending_jobs.remove(job)
            yield job, cores


def create_queues(jobs, cores):
    """With few cores, the jobs that no other job waits for use the CPU time that the real-time jobs leave idle."""
    if len(cores) >= MIN_EXCLUSIVE_CORE_COUNT or not any(job.is_real_time for job in jobs):
        return [JobQueue(jobs, cores)]
    dependencies = {dependency for job in jobs for dependency in job.dependencies}
    foreground_jobs = [job for job in jobs if job.is_real_time or job in dependencies]
    background_jobs = [job for job in jobs if job not in foreground_jobs]
    return [JobQueue(foreground_jobs, cores), JobQueue(background_jobs, cores, is_background=True)]


def run_jobs(jobs, cores, log_directory, has_namespaces):
    """Yields each job's result as it ends. A job does not run unless all of its dependencies have passed."""
    queues = create_queues(sort_by_priority(jobs, read_durations()), cores)
    passed_jobs = set()
    runs_by_pid = {}
    try:
        while True:
            for queue in queues:
                for job, job_cores in queue.take_ready_jobs(passed_jobs):
                    log_file = log_directory / f"{job.name}.log"
                    run = RunningJob(job, job_cores, log_file, has_namespaces, queue.is_background)
                    runs_by_pid[run.process.pid] = run, queue, job_cores
            if not runs_by_pid:
                return
            pid, wait_status, usage = os.wait4(-1, 0)
            run, queue, job_cores = runs_by_pid.pop(pid)
            result = run.finish(wait_status, usage)
            queue.free_cores += job_cores
            if result.exit_code == 0:
                passed_jobs.add(result.job)
            yield result
    finally:
        for run, *_ in runs_by_pid.values():
            run.stop()
