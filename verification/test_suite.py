"""Tests of the scheduler of bin/verify, with shell commands as jobs."""

import os
import tempfile
import unittest
from pathlib import Path

from suite import plan
from suite.job import Job
from suite.scheduler import JobQueue, create_queues, run_jobs, sort_by_priority


class SuiteTest(unittest.TestCase):
    def run_scripts(self, jobs):
        log_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for job in jobs:
            job.command = ["sh", "-c", job.command]
        results = run_jobs(jobs, sorted(os.sched_getaffinity(0)), log_directory, has_namespaces=False)
        return {result.job.name: result.count_tests() for result in results}

    def test_a_failure_stops_only_the_jobs_that_depend_on_it(self):
        build = Job("build/a", "exit 3")
        results = self.run_scripts([build, Job("test/a", "true", dependencies=[build]), Job("test/b", "true")])
        self.assertEqual(results, {"build/a": (0, 1, 0), "test/b": (1, 0, 0)})

    def test_a_jvm_that_dies_after_its_report_counts_as_a_failure(self):
        counts = {"successful": 5, "failed": 0, "skipped": 1, "aborted": 2}
        script = "".join(f"echo '[  {count} tests {outcome}  ]'; " for outcome, count in counts.items())
        results = self.run_scripts([Job("test/a", script), Job("test/b", script + "kill -KILL $$")])
        self.assertEqual(results, {"test/a": (5, 0, 3), "test/b": (5, 1, 3)})

    def test_a_build_has_the_priority_of_its_longest_dependent(self):
        build = Job("build", [])
        jobs = [Job("short", []), Job("long", []), Job("dependent", [], dependencies=[build]), build]
        ordered = sort_by_priority(jobs, {"short": 20, "long": 50, "dependent": 45, "build": 10})
        self.assertEqual([job.name for job in ordered], ["build", "long", "dependent", "short"])

    def test_jobs_share_no_core_and_do_not_overtake(self):
        queue = JobQueue([Job("a", [], 2), Job("b", [], 9), Job("c", [], 1)], [4, 5, 7])
        self.assertEqual([(job.name, cores) for job, cores in queue.take_ready_jobs(set())], [("a", [4, 5])])
        queue.free_cores += [4, 5]
        self.assertEqual([(job.name, cores) for job, cores in queue.take_ready_jobs(set())], [("b", [7, 4, 5])])

    def test_only_few_cores_are_shared_with_background_jobs(self):
        build = Job("build", [])
        real_time, simulated = Job("real", [], dependencies=[build], is_real_time=True), Job("simulated", [])
        jobs = [build, real_time, simulated]
        self.assertEqual([queue.pending_jobs for queue in create_queues(jobs, range(8))], [jobs])
        self.assertEqual([queue.pending_jobs for queue in create_queues(jobs, range(2))], [jobs[:2], [simulated]])

    def test_a_pattern_that_names_a_stage_selects_only_that_stage(self):
        jobs = [Job("server/http.ApiTest", []), Job("simulator/ServerTest", [])]
        for pattern, expected in {"server": jobs[:1], "servertest": jobs[1:], "s.*/": jobs}.items():
            self.assertEqual([job for job in jobs if plan.matches_patterns(job, [pattern], {"server"})], expected)
