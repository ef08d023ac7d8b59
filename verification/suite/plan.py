"""Lists all jobs of the test suite, and selects some by name."""

import re
import shutil
import subprocess
import sys
import unittest
from pathlib import Path

from . import java_tests
from .job import CACHE_DIRECTORY, ROOT, Job

COMMITS_BY_RELEASE = {"0.4.0": "031e356", "0.5.0": "f5678a6e", "0.6.0": "47bc3f33", "0.7.0": "501ad1a6"}
LINT_COMMANDS = {
    "shellcheck": "shellcheck bin/* .ci/run packaging/*.sh verification/suite/*.sh",
    "black": "black --check --quiet --diff --line-length 120 python verification",
    "flake8": "flake8 --max-line-length 120 --extend-ignore E203 python verification",
    "pyright": "npx --yes pyright@1.1.414 --project python",
    "biome": "npx --yes @biomejs/biome@2.6.13 check --error-on-warnings",
    # Two npx processes must not install one package at the same time.
    "tsc": "npx --yes --package typescript@5.9 -c 'tsc --project examples && tsc --project script'",
}
MAVEN_COMMAND = ["mvn", "-B", "-ntp", "--threads", "1C"]
BUILD_CORE_COUNT = 2
ANALYSIS_DIRECTORY = "target/analysis"


def list_test_ids(suite):
    if isinstance(suite, unittest.TestCase):
        return [suite.id()]
    return [test_id for child in suite for test_id in list_test_ids(child)]


def list_scenario_jobs(library_job):
    """The upgrade scenario runs once for each earlier release."""
    homes_by_build_job = {}
    for release, commit in COMMITS_BY_RELEASE.items():
        home = CACHE_DIRECTORY / "releases" / commit
        command = ["verification/suite/build-release.sh", commit, home]
        homes_by_build_job[Job(f"release/{release}", command, BUILD_CORE_COUNT, [library_job])] = home

    def create_job(test_id, suffix, dependency, previous_home):
        return Job(
            f"scenario/{test_id.split('.')[0].removeprefix('scenario_')}.{test_id.split('.')[-1]}{suffix}",
            [sys.executable, "-m", "unittest", test_id],
            java_tests.CLUSTER_CORE_COUNT,
            [dependency],
            ROOT / "verification",
            {"POSTRIDER_PREVIOUS_HOME": previous_home, "POSTRIDER_SKIP_BUILD": "1"},
            is_real_time=True,
            is_isolated=True,
            required_tools=("namespaces",),
        )

    loader = unittest.TestLoader()
    test_ids = list_test_ids(loader.discover(str(ROOT / "verification"), "scenario_*.py"))
    if loader.errors:
        raise ImportError("\n".join(loader.errors))
    for test_id in test_ids:
        if test_id.startswith("scenario_upgrade."):
            for job, home in homes_by_build_job.items():
                yield create_job(test_id, "-" + job.name.split("/")[1], job, str(home))
        else:
            yield create_job(test_id, "", library_job, None)


def matches_patterns(job, patterns, stages):
    """A pattern is the name of one of the `stages`, or else a regular expression for a part of the job's name."""
    return not patterns or any(
        job.stage == pattern if pattern in stages else re.search(pattern, job.name, re.IGNORECASE)
        for pattern in patterns
    )


def create_analysis_job(base_commit):
    command = [*MAVEN_COMMAND, f"-Doutput.directory={ANALYSIS_DIRECTORY}", "test-compile"]
    if base_commit:
        listings = (
            ["diff", "--name-only", "--merge-base", base_commit],
            ["ls-files", "--others", "--exclude-standard"],
        )
        paths = [path for listing in listings for path in subprocess.check_output(["git", *listing], text=True).split()]
        names = "|".join(Path(path).stem for path in paths if path.endswith(".java"))
        command.append(f"-Derrorprone.exclusion=-XepExcludedPaths:(?!.*/({names})[.]java$).*")
    # Maven would not analyze classes that are up to date, even if an earlier run has excluded them.
    script = f'rm -rf ./*/{ANALYSIS_DIRECTORY} && exec "$@"'
    return Job("analysis/error-prone", ["sh", "-c", script, "sh", *command], BUILD_CORE_COUNT)


def select_jobs(patterns, base_commit):
    """Returns the jobs that match, without the builds that they depend on."""
    compile_command = [*MAVEN_COMMAND, "-Dquick", f"-Doutput.directory={java_tests.BUILD_DIRECTORY}", "test-compile"]
    compile_command += [
        "dependency:build-classpath",
        f"-Dmdep.outputFile={java_tests.BUILD_DIRECTORY}/test-classpath.txt",
    ]
    compile_job = Job("build/tests", compile_command, 4)
    # The first script adds a class archive to lib/, which must not happen while the distribution job copies it.
    library_job = Job("build/lib", ["bash", "-c", "bin/postrider run <(:)"], 4)
    maven_jobs = [
        Job("lint/spotless", [*MAVEN_COMMAND, "spotless:check"], BUILD_CORE_COUNT),
        create_analysis_job(base_commit),
    ]
    jobs = [
        *maven_jobs,
        *(
            Job(f"lint/{name}", ["bash", "-c", line], required_tools=(line.split()[0],))
            for name, line in LINT_COMMANDS.items()
        ),
        Job("verification/unit", [sys.executable, "-m", "unittest", "discover", "--start-directory", "verification"]),
        Job("distribution/archive", ["packaging/check-distribution.sh"], 4, [library_job], is_real_time=True),
        *(job for module in java_tests.list_modules() for job in java_tests.list_test_jobs(module, compile_job)),
        *list_scenario_jobs(library_job),
    ]
    stages = {job.stage for job in jobs}
    for pattern in patterns:
        if not any(matches_patterns(job, [pattern], stages) for job in jobs):
            raise ValueError(f"no job matches '{pattern}'; --list prints all names")
    jobs = [job for job in jobs if matches_patterns(job, patterns, stages)]

    modules = sorted({job.stage for job in jobs if compile_job in job.dependencies})
    if modules:
        compile_command += ["--projects", ",".join(modules), "--also-make"]
        # On a new machine, concurrent Maven processes would download the same files into one repository.
        for job in (library_job, *maven_jobs):
            job.dependencies.append(compile_job)
    return jobs


def add_dependencies(jobs):
    dependencies = [dependency for job in jobs for dependency in add_dependencies(job.dependencies)]
    return list(dict.fromkeys([*dependencies, *jobs]))


def delete_build_output():
    """An incremental build keeps the resources of deleted sources."""
    for module in java_tests.list_modules():
        shutil.rmtree(ROOT / module / java_tests.BUILD_DIRECTORY, ignore_errors=True)
