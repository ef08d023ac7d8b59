"""Kills a cluster of the release in POSTRIDER_PREVIOUS_HOME under load, and starts this one on its data."""

import json
import os
import subprocess
import time
import unittest
from pathlib import Path

from cluster_test_case import ClusterTestCase
from commands import POSTRIDER, run_command

PREVIOUS_HOME = os.environ.get("POSTRIDER_PREVIOUS_HOME")
PREVIOUS_POSTRIDER = f"{PREVIOUS_HOME}/bin/postrider"
SOURCES = [f"source/{index}" for index in range(24)]
RELEASES_WITHOUT_BODY_HASHES = ("0.4.0", "0.5.0")
# Only an older cluster has logged a hash of its state, which the new release must reproduce.
FIRST_STATE_HASH_SECONDS = 130
KILL_SEQUENCE = 300
FINAL_SEQUENCE = 2000
EXPECTED_STATE = {
    "forwarders": [{"count": FINAL_SEQUENCE, "wrongCount": 0, "cancelledCount": 0, "isTicking": True}] * len(SOURCES),
    "java": [{"count": FINAL_SEQUENCE}] * len(SOURCES),
    "large": [FINAL_SEQUENCE] * 2,
    "sink": {"counts": dict.fromkeys(SOURCES, FINAL_SEQUENCE), "wrongCount": 0},
    "isValueIntact": True,
    "suspension": "GROUP_SUSPENDED",
    "isLoadTimeStable": True,
    "conflicts": ["GROUP_CONFLICT"] * 3,
    "deadLetters": [["skipping", "bad"]],
    "events": {
        "suspended": ["first", "bad", "last"],
        "skipping": ["first", "last", "bad"],
        "retaining": ["first", "bad", "last"],
        "timer": ["set", "once"],
    },
    "unread": [["bad", "last"], ["before", "after"]],
    "vetoes": ["VETOED", "VETOED"],
}


@unittest.skipUnless(PREVIOUS_HOME, "set POSTRIDER_PREVIOUS_HOME to an installation of the previous release")
class UpgradeScenario(ClusterTestCase):
    expected_errors = ("this release reads only version 1", "this release reads only versions 1 to ")

    def start_phase(self, executable, *arguments):
        script = Path(__file__).with_name("upgrade.js")
        command = [executable, "run", "--cluster", self.cluster.operator_file, script, *arguments]
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.kill)
        return process

    def run_phase(self, executable, *arguments):
        process = self.start_phase(executable, *arguments)
        output = process.communicate()[0]
        self.assertEqual(process.returncode, 0, arguments)
        return json.loads(output)

    def post_json(self, path, body, expected_status=200):
        device = self.read_credentials("device")
        status, text = self.send_request(f"http://{device['seeds'][0]}", f"POST {path}", device["token"], body)
        self.assertEqual(status, expected_status, text)
        return json.loads(text)

    def kill_under_load(self):
        """Returns the last acknowledged sequence."""
        mover, sender = (self.start_phase(PREVIOUS_POSTRIDER, phase) for phase in ("moveSources", "sendMessages"))
        while int(sender.stdout.readline()) < KILL_SEQUENCE:
            pass
        self.assertIsNone(mover.poll(), "the mailboxes must be moving")
        self.cluster.stop_machines(self.cluster.machines)
        for process in (mover, sender):
            process.kill()
        return max(map(int, sender.stdout), default=KILL_SEQUENCE)

    def test_data_of_a_killed_cluster_opens_whole(self):
        self.create_cluster(4, ["--allow-java-handlers"])
        self.assertEqual(self.cluster.start_nodes(PREVIOUS_POSTRIDER).wait(), 0)
        time.sleep(FIRST_STATE_HASH_SECONDS)
        self.run_phase(PREVIOUS_POSTRIDER, "createApplication")
        release = subprocess.check_output([PREVIOUS_POSTRIDER, "--version"], text=True).split()[-1]
        self.run_phase(PREVIOUS_POSTRIDER, "createIdleState", release)
        channel = self.post_json("/v1/channels", {"sender": "device", "mailbox": "http"})["channel"]
        self.post_json("/v1/messages", {"channel": channel, "firstSequence": 1, "bodies": ["before"]})
        acknowledged_sequence = self.kill_under_load()

        self.assertEqual(self.cluster.start_nodes().wait(), 0)
        self.run_phase(POSTRIDER, "createApplication")
        repeat = {"channel": channel, "firstSequence": 1, "bodies": ["repeated", "after"]}
        if release not in RELEASES_WITHOUT_BODY_HASHES:
            self.assertEqual(self.post_json("/v1/messages", repeat, 409)["error"]["code"], "SEQUENCE_CONFLICT")
            repeat["bodies"][0] = "before"
        self.post_json("/v1/messages", repeat)
        # The logs now hold both formats.
        self.cluster.stop_machines(self.cluster.machines, is_reboot=True)
        self.assertEqual(self.cluster.start_nodes(PREVIOUS_POSTRIDER).wait(), 1, "a downgrade must be refused")
        self.cluster.stop_machines(self.cluster.machines)
        self.assertEqual(self.cluster.start_nodes().wait(), 0)
        self.assertEqual(self.start_phase(PREVIOUS_POSTRIDER, "createApplication").wait(), 1)
        self.cluster.wait_until_repaired()
        self.cluster.erase_disks(["machine-0"])

        state = self.run_phase(POSTRIDER, "readState", str(FINAL_SEQUENCE))
        self.assertGreaterEqual(state.pop("minSavedSequence"), acknowledged_sequence)
        self.assertEqual(state, EXPECTED_STATE)
        self.assertIn("handled", run_command(self.cluster.operator_file, "logs", "values", "--no-follow").stdout)
