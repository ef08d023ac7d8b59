"""Runs the workload's clients against a cluster, restarts them at random, and saves their histories."""

import argparse
import itertools
import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryFile

from commands import POSTRIDER, get_status, get_time_ms, record_command, save_record, wait_until

DIRECTORY = Path(__file__).resolve().parent
LANGUAGES = ["script", "python"]
COMPLETION_TIMEOUT_SECONDS = 300
TAIL_COUNT = 1000
CONTROL_ROLES = 2 * ["moveRandomMailboxes", "readRandomBriefcases"] + [
    "cycleGroups",
    "recreateMailbox",
    "superviseGroups",
]
PROBES = ["probeControllers", "probeLimits", "probeEffects", "probeSuspension", "probePlans", "probeOutcomes"]
RULE_PROBES = ["probeCommitTiming", "probeCleanup", "probeFaultyHandlers"]
WATCHDOG_PATHS = ["direct", "moving", "relayed"]
WATCHDOGS_PER_PATH = 6


class Workload:
    def __init__(self, options):
        self.options = options
        self.processes = []
        self.is_finished = False
        self.commands = {
            "script": [POSTRIDER, "run", str(DIRECTORY / "roles.js")],
            "probe": [POSTRIDER, "run", str(DIRECTORY / "probes.js")],
            "rule": [POSTRIDER, "run", str(DIRECTORY / "rule_probes.js")],
            "python": [sys.executable, str(DIRECTORY / "roles.py")],
        }
        prefix = f"check-{random.getrandbits(24):06x}"
        self.settings = {
            "prefix": prefix,
            "sources": [f"{prefix}/source/{index}" for index in range(options.sources)],
            "relays": [f"{prefix}/relay/{index}" for index in range(4)],
            "sinks": [f"{prefix}/sink/{index}" for index in range(2)],
            "hot": f"{prefix}/hot",
            "idleCount": 40 * options.sources,
            "hasBursts": options.bursts,
            "limits": json.loads(Path(options.cluster).read_text())["limits"],
            "endMs": int((time.time() + options.seconds) * 1000),
        }
        self.settings["watchdogs"] = list(self.draw_watchdogs())

    def draw_watchdogs(self):
        """Every third device falls silent during the load, and the others at its end."""
        for language, path, index in itertools.product(LANGUAGES, WATCHDOG_PATHS, range(WATCHDOGS_PER_PATH)):
            silence_ms = 0 if index % 3 else random.randrange(500 * self.options.seconds)
            mailbox = f"{self.settings['prefix']}/watchdog/{language}-{path}-{index}"
            yield {"mailbox": mailbox, "language": language, "path": path, "endMs": self.settings["endMs"] - silence_ms}

    def is_sending(self):
        return time.time() * 1000 < self.settings["endMs"] and not self.is_finished

    def start_client(self, language, role, name, instance=0, **settings):
        """Returns the process and the path of its history."""
        path = self.options.output_directory / f"{name}-{instance:04}.jsonl"
        argument = json.dumps(
            {**self.settings, "directory": str(DIRECTORY), "name": name, "instance": instance, **settings}
        )
        environment = {"POSTRIDER_CLUSTER": self.options.cluster, "PYTHONPATH": str(DIRECTORY.parent / "python")}
        with path.open("w") as history, path.with_suffix(".log").open("w") as log:
            command = [*self.commands[language], role, argument]
            process = subprocess.Popen(command, stdout=history, stderr=log, env={**os.environ, **environment})
        self.processes.append(process)
        return process, path

    def run_client(self, language, role, name, instance=0, **settings):
        process, path = self.start_client(language, role, name, instance, **settings)
        remaining_seconds = max(0, self.settings["endMs"] / 1000 - time.time())
        if process.wait(remaining_seconds + COMPLETION_TIMEOUT_SECONDS) != 0:
            raise RuntimeError(f"{role} exited with {process.returncode}; see {path.with_suffix('.log')}")

    def run_sender(self, language, name, **settings):
        """Kills each instance, or leaves it running until its successor fences it."""
        for instance in itertools.count():
            if not self.is_sending():
                return self.run_client(language, "sendMessages", name, instance, **settings)
            process, path = self.start_client(language, "sendMessages", name, instance, **settings)
            wait_until(lambda: path.stat().st_size > 0, 30)
            wait_until(lambda: process.poll() is not None, random.uniform(8, 30))
            # An instance without a record may not have its generation yet, and could fence its successor.
            if path.stat().st_size == 0 or random.random() < 0.6:
                process.kill()
                fields = {"sender": name, "instance": instance, "startMs": get_time_ms()}
                save_record(self.options.output_directory, "killSender", **fields)
                process.wait()

    def run_subscriber(self, language, name, mailbox):
        """Restarts the subscriber until the workload is finished."""
        for instance in itertools.takewhile(lambda _: not self.is_finished, itertools.count()):
            process, _ = self.start_client(language, "pollSubscription", name, instance, mailbox=mailbox)
            wait_until(lambda: self.is_finished, random.uniform(15, 45))
            process.kill()
            process.wait()

    def run_tails(self, mailbox):
        """Runs `postrider tail --count` repeatedly, and terminates the instance that outlasts the load."""
        command = [POSTRIDER, "tail", mailbox, f"--count={TAIL_COUNT}", "--cluster", self.options.cluster]
        while self.is_sending():
            with TemporaryFile("w+") as output:
                fields = {"mailbox": mailbox, "count": TAIL_COUNT, "startMs": get_time_ms()}
                process = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True)
                wait_until(lambda: process.poll() is not None or not self.is_sending(), self.options.seconds)
                result = {"exitCode": process.poll()}
                process.terminate()
                result["stderr"] = process.communicate()[1]
                output.seek(0)
                result["messages"] = [json.loads(line) for line in output if line.endswith("\n")]
            save_record(self.options.output_directory, "tail", **fields, result=result)

    def has_end_marker(self, name):
        paths = sorted(self.options.output_directory.glob(f"{name}-*.jsonl"))
        return any('"end"' in path.read_text() for path in paths[-2:])

    def run_clients(self, executor):
        sources, hot = self.settings["sources"], [self.settings["hot"]]
        self.run_client("script", "createApplication", "setup")
        executor.submit(self.run_subscriber, "python", "source-subscriber", sources[0])
        futures = [
            executor.submit(self.run_client, "script", role, f"{role}{index}")
            for index, role in enumerate(CONTROL_ROLES)
        ]
        futures += [executor.submit(self.run_client, "probe", probe, probe) for probe in PROBES]
        futures += [executor.submit(self.run_client, "rule", probe, probe) for probe in RULE_PROBES]
        futures += [executor.submit(self.run_client, name, "sendHeartbeats", f"{name}-device") for name in LANGUAGES]
        futures += [executor.submit(self.run_client, "probe", "probeLatePlans", f"late{index}") for index in range(3)]
        futures.append(executor.submit(self.run_client, "python", "probeHttp", "probeHttp"))
        if self.options.bursts:
            futures.append(executor.submit(self.run_client, "probe", "probeBursts", "probeBursts"))
        futures.append(executor.submit(self.run_tails, sources[0]))
        for language, sink in zip(LANGUAGES, self.settings["sinks"]):
            executor.submit(self.run_subscriber, language, f"{language}-subscriber", sink)
            for suffix, mailboxes, size in [("a", sources, 1), ("b", sources, 3), ("hot", hot, self.options.hot_batch)]:
                name = f"{language}-{suffix}"
                futures.append(executor.submit(self.run_sender, language, name, mailboxes=mailboxes, batchSize=size))
        for future in futures:
            future.result()
        self.run_client("script", "recordFinalState", "final")
        for language in LANGUAGES:
            wait_until(lambda: self.has_end_marker(f"{language}-subscriber"), COMPLETION_TIMEOUT_SECONDS)
        cluster, output_directory = self.options.cluster, self.options.output_directory
        list(
            executor.map(
                lambda name: record_command(cluster, output_directory, "logs", name, "--no-follow"), sources[:6]
            )
        )
        wait_until(lambda: get_status(cluster).get("healthy"), 90)
        record_command(cluster, output_directory, "status", "--json")

    def record_history(self):
        self.options.output_directory.mkdir(parents=True)
        (self.options.output_directory / "settings.json").write_text(json.dumps(self.settings))
        with ThreadPoolExecutor(48) as executor:
            try:
                self.run_clients(executor)
            finally:
                self.is_finished = True
                for process in self.processes:
                    process.kill()


def add_load_arguments(parser):
    parser.add_argument("--seconds", type=int, default=60, help="the duration of the load")
    parser.add_argument("--sources", type=int, default=24, help="the number of traced mailboxes")
    parser.add_argument("--hot-batch", type=int, default=500, help="messages per 50 ms from each of two hot senders")
    parser.add_argument("--bursts", action="store_true", help="also send bursts of 32 MiB/s, which cause checkpoints")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", help="the cluster's operator.json")
    parser.add_argument("output_directory", type=Path, help="a new directory for the history")
    add_load_arguments(parser)
    Workload(parser.parse_args()).record_history()
