"""Shows that every check accepts a recorded history and rejects a copy with a planted violation.

The fixture is the JSON of `read_history` for a run of local_run.py with the faults `recover`, `drain` and `drain_node`.
The records of rule_probes.js, `listSuspended` and the watchdogs without a relay are from a second run,
and those of `probeSuspension` from a third.
"""

import json
import lzma
import unittest
from pathlib import Path

import check
import cluster_checks
import load_checks
import probe_checks
import rule_checks
from history import History

SETTINGS, RECORDS = json.loads(lzma.decompress(Path(__file__).with_name("recorded-history.json.xz").read_bytes()))
# The recording predates the probe's conflicting request, so the expected response is supplied here.
for record in RECORDS:
    if record.get("operation") == "probeHttp":
        record["conflictResult"] = "SEQUENCE_CONFLICT"
HISTORY = History(SETTINGS, RECORDS)


class CheckTest(unittest.TestCase):
    def setUp(self):
        self.history = HISTORY
        self.source = self.history.settings["sources"][0]
        self.trace = self.restore_later(self.history.traces[self.source, "main"])
        self.messages = self.history.get_runs(self.source, "main", "message")

    def restore_later(self, container):
        """Returns the list or dictionary, and restores its present items after the test."""
        self.addCleanup(container.extend if isinstance(container, list) else container.update, container.copy())
        self.addCleanup(container.clear)
        return container

    def find_calls(self, operation, **fields):
        """Replaces the matching calls with copies that the test may change, and returns those by end time."""
        calls = self.restore_later(self.history.calls[operation])
        indices = [index for index, call in enumerate(calls) if fields.items() <= call.items()]
        for index in indices:
            calls[index] = json.loads(json.dumps(calls[index]))
        return sorted((calls[index] for index in indices), key=lambda call: call["endMs"])

    def find_result(self, operation, predicate=bool):
        return next(call["result"] for call in self.find_calls(operation) if predicate(call["result"]))

    def assert_violation(self, run_check, expected_text):
        self.assertIn(expected_text, "\n".join(run_check(self.history)))

    def test_accepts_the_recorded_history(self):
        self.assertEqual([text for run_check in check.CHECKS for text in run_check(self.history)], [])

    def test_rejects_a_truncated_history(self):
        self.restore_later(self.history.deliveries[self.history.settings["sinks"][0]]).pop()
        self.assert_violation(load_checks.check_completion, "not the end marker")

    def test_rejects_a_permanent_send_error(self):
        self.restore_later(self.history.failures).append(
            {"operation": "flush", "error": {"code": "SENDER_EXPIRED", "retryable": False}}
        )
        self.assert_violation(load_checks.check_errors, "SENDER_EXPIRED")

    def test_rejects_a_lost_acknowledged_message(self):
        self.find_calls("open", mailbox=self.source, sender="python-a")[-1]["result"] -= 1
        self.assert_violation(load_checks.check_sender_restarts, "with acknowledgements up to")

    def test_rejects_an_unhandled_message(self):
        self.trace.remove(self.messages[-1])
        self.assert_violation(load_checks.check_message_order, "handled")
        self.assert_violation(load_checks.check_commits, "expected run")

    def test_rejects_a_duplicate_run(self):
        self.trace.insert(self.trace.index(self.messages[9]), self.messages[9])
        self.assert_violation(load_checks.check_message_order, "handled")
        self.assert_violation(load_checks.check_commits, "expected run")

    def test_rejects_reordered_messages(self):
        first, second = map(self.restore_later, [run for run in self.messages if run["sender"] == "python-a"][:2])
        first["body"], second["body"] = second["body"], first["body"]
        self.assert_violation(load_checks.check_message_order, "handled")

    def test_rejects_an_effect_of_a_discarded_run(self):
        self.restore_later(self.trace[5])["nonce"] += 1
        self.trace[5]["chain"] += 1
        self.assert_violation(load_checks.check_commits, "expected run 7")

    def test_rejects_a_damaged_large_briefcase(self):
        result = self.find_calls("read", mailbox=self.history.settings["hot"], isFinal=True)[0]["result"]
        result["bucketCounts"][3] -= 1
        result["senders"]["python-hot"]["digest"] += 1
        result["senders"]["script-hot"]["count"] -= 1
        for expected_text in ("buckets", "wrong digest", "counted"):
            self.assert_violation(load_checks.check_tallies, expected_text)

    def test_rejects_a_stale_read(self):
        reads = self.find_calls("read", mailbox=self.source, group="main")
        reads[-1]["result"] = reads[0]["result"]
        self.assert_violation(load_checks.check_reads, "stale read")

    def test_rejects_an_uncommitted_read(self):
        self.find_calls("read", mailbox=self.source, group="tally", isFinal=False)[-1]["result"]["nonces"][-1] += 1
        self.assert_violation(load_checks.check_reads, "did not commit")

    def test_rejects_a_detach_that_skips_messages(self):
        for call in self.find_calls("attach"):
            runs = self.restore_later(self.history.traces[call["mailbox"], call["group"]])
            runs[:] = [run for run in runs if (run["kind"], run["version"]) != ("message", 2)]
        self.assert_violation(load_checks.check_live_groups, "detach of")

    def test_rejects_a_lost_dead_letter(self):
        self.find_calls("listDeadLetters")[0]["result"].pop()
        self.assert_violation(load_checks.check_failing_handlers, "is_failing=True")

    def test_rejects_repeated_expirations(self):
        for timer in ("tick-3", "watchdog"):
            run = next(run for run in self.trace if run.get("timer") == timer)
            self.trace.insert(self.trace.index(run), run)
        self.assert_violation(load_checks.check_timers, "expected tick-4")
        self.assert_violation(load_checks.check_timers, "cancelled or expired")

    def test_rejects_a_decreasing_epoch(self):
        self.find_calls("move", mailbox=self.source)[-1]["result"]["epoch"] = 1
        self.assert_violation(load_checks.check_moves, "epoch decreased")

    def test_rejects_a_wrong_destination(self):
        self.find_result("move")["machine"] = "other"
        self.assert_violation(load_checks.check_moves, "another machine")

    def test_rejects_a_missing_arrival(self):
        self.trace.remove(self.history.get_runs(self.source, "main", "arrival")[0])
        self.assert_violation(load_checks.check_moves, "ran onArrival")

    def test_rejects_a_redelivery_after_acknowledgement(self):
        self.find_calls("acknowledge", mailbox=self.source, instance=0)[-1]["offset"] = self.messages[-1]["offset"]
        self.assert_violation(load_checks.check_subscriptions, "acknowledged offset")

    def test_rejects_a_duplicate_delivery(self):
        poll = next(poll for poll in self.find_calls("poll", mailbox=self.source) if poll["result"])
        poll["result"].append(poll["result"][-1])
        self.assert_violation(load_checks.check_subscriptions, "other messages")

    def test_rejects_a_message_of_a_deleted_mailbox(self):
        mailbox = self.find_calls("create")[0]["mailbox"]
        runs = self.restore_later(self.history.traces[mailbox, "incarnation-1"])
        runs += self.history.get_runs(mailbox, "incarnation-0", "message")
        self.assert_violation(load_checks.check_recreation, "differs from the acknowledged")

    def test_rejects_a_repeating_timer_that_repeats_expirations(self):
        run = next(run for run in self.trace if run.get("timer") == "periodic")
        index = self.trace.index(run)
        self.trace[index:index] = [run, run]
        self.assert_violation(load_checks.check_repeating_timers, "three expirations")

    def test_rejects_a_repeating_timer_that_stops(self):
        self.trace[100:] = [run for run in self.trace[100:] if run.get("timer") != "periodic"]
        self.assert_violation(load_checks.check_repeating_timers, "stopped")

    def test_rejects_an_early_expiration(self):
        periodic = next(run for run in reversed(self.trace) if run.get("timer") == "periodic")
        self.trace.append({**periodic, "runAtMs": periodic["nowMs"] - 5000})
        self.assert_violation(load_checks.check_repeating_timers, "before its due time")

    def test_rejects_an_unannounced_change_of_node(self):
        for mailbox in SETTINGS["sources"]:
            runs = self.restore_later(self.history.traces[mailbox, "main"])
            runs[:] = [run for run in runs if run["kind"] not in ("arrival", "failover")]
        self.assert_violation(load_checks.check_failovers, "without onArrival or onFailover")

    def test_rejects_an_overdue_timer_before_the_failover_run(self):
        timer = {**self.trace[-1], "kind": "timer", "node": "other", "runAtMs": self.trace[-1]["nowMs"] + 1500}
        self.trace += [timer, {**timer, "kind": "failover"}]
        self.assert_violation(load_checks.check_failovers, "overdue timer")

    def test_rejects_a_repeated_log_line(self):
        result = self.find_result("logs")
        result["stdout"] += result["stdout"].splitlines()[-1]
        self.assert_violation(load_checks.check_logs, "log lines")

    def test_rejects_an_ignored_veto(self):
        result = self.find_result("probeControllers", lambda result: result["hooks"])
        result.update(installed=result["removed"], deadLetters=[])
        self.assert_violation(probe_checks.check_controllers, "is_applied=True")

    def test_rejects_an_unreported_veto(self):
        result = self.find_result("probeControllers", lambda result: "allowAttach" in result["hooks"])
        result["installed"]["refusals"]["attach"] = None
        result["deadLetters"].pop()
        for expected_text in ("returned None", "vetoed effects"):
            self.assert_violation(probe_checks.check_controllers, expected_text)

    def test_rejects_a_veto_with_an_unknown_outcome(self):
        result = self.find_result("probeControllers", lambda result: "allowAttach" in result["hooks"])
        error = result["installed"]["refusals"]["attach"]
        error.update(outcome="unknown", startMs=0, endMs=1500)
        self.assert_violation(probe_checks.check_controllers, "unknown")

    def test_rejects_a_vetoed_attach_that_applies_later(self):
        result = self.find_result("probeControllers", lambda result: "allowAttach" in result["hooks"])
        result["isAppliedLater"] = {"attach": True}
        self.assert_violation(probe_checks.check_controllers, "applied later")

    def test_rejects_a_lost_burst_message_and_an_uncommitted_read(self):
        reads = [{"count": 1, "wrongCount": 0, "nonces": [7]}, {"count": 200, "wrongCount": 0, "nonces": [7, 8]}]
        call = {"prefix": "burst/", "result": {"sentCount": 200, "reads": reads}}
        self.restore_later(self.history.calls["rereadBursts"]).append(call)
        self.assertEqual(list(probe_checks.check_bursts(self.history)), [])
        reads[-1].update(count=199, nonces=[6, 8])
        for expected_text in ("sent 200 messages", "did not commit"):
            self.assert_violation(probe_checks.check_bursts, expected_text)

    def test_rejects_a_stale_cluster_controller_during_a_fault(self):
        self.find_calls("fault")[0].update(startMs=0, endMs=2 * SETTINGS["endMs"])
        result = self.find_result("probeControllers", lambda result: result["hooks"] and result["scopes"] == [{}])
        result.update(removed=result["installed"], deadLetters=2 * result["deadLetters"])
        self.assert_violation(probe_checks.check_controllers, "is_applied=False")

    def test_rejects_exceeded_limits(self):
        result = self.find_result("probeLimits")
        result["refusals"]["maxMessageBytes"] = None
        result["events"][0] *= 2
        result.update(isPaused=False, isSuspended=False, deadLetters=[])
        self.assert_violation(probe_checks.check_limits, "did not suspend")
        for expected_text in ("exceeding maxMessageBytes", "was full after", "outbox was full", "maxBriefcaseBytes"):
            self.assert_violation(probe_checks.check_limits, expected_text)
        result["backlogBytes"] *= 2
        self.assert_violation(probe_checks.check_limits, "filled a backlog")

    def test_rejects_damaged_and_lost_large_messages(self):
        handled, forwarded = self.find_result("probeLimits")["events"]
        handled[0][2] = False
        forwarded.pop(0)
        for expected_text in ("retained messages", "instead of the copies"):
            self.assert_violation(probe_checks.check_large_messages, expected_text)

    def test_rejects_reordered_and_dropped_effects(self):
        result = self.find_result("probeEffects")
        result["events"][0].append(4)
        result["deadLetters"].clear()
        for expected_text in ("once and in order", "undeliverable"):
            self.assert_violation(probe_checks.check_effects, expected_text)

    def test_rejects_a_wrong_suspension(self):
        result = self.find_result("probeSuspension")
        result["events"] = [result["value"], "first", "periodic", "marker"]
        result["dueTimesMs"] = [1000, 1000, 1000]
        result.update(suspended=[], unhandledCount=3)
        for expected_text in ("did not run", "three expirations", "not reported", "unhandledCount"):
            self.assert_violation(probe_checks.check_suspension, expected_text)
        result["value"] = result["value"].replace("bigint", "number")
        self.assert_violation(probe_checks.check_suspension, "the briefcase has")

    def test_rejects_a_plan_for_another_site(self):
        self.find_result("probePlans", lambda result: result["plan"])["plan"][0]["site"] = "other"
        self.assert_violation(probe_checks.check_plans, "wrong plan")

    def test_rejects_traffic_that_a_move_lost(self):
        for call in self.find_calls("probePlans"):
            call["result"]["states"][0]["traffic"] = []
        self.assert_violation(probe_checks.check_plans, "wrong traffic")

    def test_rejects_wrong_outcomes(self):
        for call in self.find_calls("probeOutcomes"):
            for outcomes in call["result"]["outcomes"].values():
                outcomes.update(
                    {name: "applied" if outcomes[name] == "notApplied" else "notApplied" for name in outcomes}
                )
        for expected_text in ("create of", "send of", "move of", "attach of", "delete of", "outcome applied"):
            self.assert_violation(probe_checks.check_outcomes, expected_text)

    def test_rejects_a_missing_conflict_result(self):
        del self.find_calls("probeHttp")[0]["conflictResult"]
        self.assert_violation(probe_checks.check_http, "was not refused")

    def test_rejects_repeated_http_messages(self):
        self.find_result("probeHttp")[1] = 1
        self.find_result("readHttp").append("idle")
        self.find_calls("repeatIdleRequest")[0]["result"] = 2
        for expected_text in ("wrong responses", "idle channel", "handled HTTP messages"):
            self.assert_violation(probe_checks.check_http, expected_text)

    def test_rejects_lost_idle_state(self):
        result = self.find_result("readIdle")
        result["briefcases"].popitem()
        result["vetoCount"] -= 1
        for expected_text in ("has the events", "controllers"):
            self.assert_violation(probe_checks.check_idle_mailboxes, expected_text)

    def test_rejects_a_stall_outside_an_outage(self):
        self.restore_later(self.history.calls["outage"]).clear()
        for expected_text in ("a flush of", "acknowledged no"):
            self.assert_violation(cluster_checks.check_availability, expected_text)

    def test_accepts_a_gap_only_while_all_senders_restart(self):
        def list_violations(restarted_senders, end_ms=32_000, outages=()):
            records = list(outages)
            for sender in ("script-a", "script-b"):
                fields = {"sender": sender, "lastSequences": {"rig": 1}}
                records += [
                    {"operation": "send", **fields, "endMs": 0},
                    {"operation": "open", "sender": sender, "instance": 1, "readyAtMs": 30_000},
                    {"operation": "flush", **fields, "startMs": end_ms, "endMs": end_ms},
                ]
                if sender in restarted_senders:
                    records.append({"operation": "killSender", "sender": sender, "instance": 0, "startMs": 1000})
            return list(cluster_checks.check_availability(History(SETTINGS, records)))

        self.assertEqual(list_violations(["script-a", "script-b"]), [])
        self.assertIn("acknowledged no script sender for 32000 ms", "".join(list_violations(["script-a"])))
        outage = {"operation": "outage", "startMs": 1000, "endMs": 30_000}
        self.assertIn("for 31000 ms", "".join(list_violations(["script-a", "script-b"], 60_000, [outage])))

    def test_rejects_an_incomplete_drain(self):
        call = next(call for call in self.find_calls("drain") if call["arguments"][0] == "--machine")
        node = next(node for node in call["statusAfter"]["nodes"] if node["machine"] == call["arguments"][-1])
        node["mailboxCount"] = 1
        call["endMs"] = call["startMs"]
        self.restore_later(self.messages[-1])["node"] = node["id"]
        for expected_text in ("the drain of", "a retired node"):
            self.assert_violation(cluster_checks.check_drains, expected_text)

    def test_rejects_a_drain_of_the_wrong_node(self):
        call = next(call for call in self.find_calls("drain") if call["arguments"][0] == "--node")
        call["arguments"][1] = next(node["id"] for node in call["statusAfter"]["nodes"] if node["state"] == "up")
        for expected_text in ("and left", "also retired"):
            self.assert_violation(cluster_checks.check_drains, expected_text)

    def test_rejects_a_tail_with_a_gap(self):
        self.find_result("tail", lambda result: result["exitCode"] == 0)["messages"].pop(5)
        for expected_text in ("not a contiguous range", "exited with 0 after 999"):
            self.assert_violation(cluster_checks.check_tails, expected_text)

    def test_rejects_a_tail_that_replays_old_messages_or_stalls(self):
        call = self.find_calls("tail")[0]
        call.update(startMs=SETTINGS["endMs"], endMs=2 * SETTINGS["endMs"])
        call["result"].update(exitCode=None, messages=call["result"]["messages"][:5])
        for expected_text in ("before it started", "stalled before"):
            self.assert_violation(cluster_checks.check_tails, expected_text)

    def test_rejects_a_stalled_read(self):
        self.restore_later(self.history.calls["read"][0])["startMs"] -= 200_000
        self.assert_violation(cluster_checks.check_call_durations, "a call waited")

    def test_rejects_traffic_that_aged_within_a_minute(self):
        for call in self.find_calls("probeLatePlans"):
            call["endMs"] = call["startMs"] + 59_000
            call["result"]["states"][1]["traffic"] = []
        self.assert_violation(probe_checks.check_plans, "wrong traffic")

    def test_rejects_a_refused_creation_that_applies_later(self):
        result = self.find_result(
            "rereadOutcomes", lambda result: "notApplied" in result["outcomes"]["create"].values()
        )
        result["states"] = dict.fromkeys(result["outcomes"]["create"], {"epoch": 1})
        self.assert_violation(probe_checks.check_outcomes, "create of")

    def test_rejects_an_early_and_a_missing_channel_expiry(self):
        call = self.find_calls("repeatIdleRequest")[0]
        for result, idle_ms in (("SENDER_EXPIRED", 170_000), (1, 600_000)):
            call.update(result=result, idleSinceMs=call["endMs"] - idle_ms)
            self.assert_violation(probe_checks.check_http, "idle channel")

    def test_rejects_a_repeated_effect_after_a_slow_deletion(self):
        call = self.find_calls("probeEffects")[0]
        call["endMs"] += 31_000
        call["result"].update(deadLetters=[{"subject": "delete child"}], events=["end", "end"])
        self.assert_violation(probe_checks.check_effects, "after a slow deletion")

    def test_rejects_a_history_without_a_final_read_or_a_trace(self):
        self.restore_later(self.history.calls["read"]).clear()
        del self.restore_later(self.history.traces)[self.source, "rejecting"]
        for expected_text in ("no final read", "reported no run"):
            self.assert_violation(load_checks.check_completion, expected_text)

    def test_rejects_a_recovery_without_effect(self):
        for call in self.find_calls("recover"):
            call["statusAfter"] = call["statusBefore"]
        self.assert_violation(cluster_checks.check_recoveries, "leaderless")

    def test_rejects_an_unhealthy_cluster(self):
        self.find_result("status")["stdout"] = json.dumps(self.history.calls["recover"][0]["statusBefore"])
        self.assert_violation(cluster_checks.check_final_health, "unhealthy")

    def test_rejects_a_result_that_depends_on_commits(self):
        result = self.find_result("probeCommitTiming")
        for language in ("script", "java"):
            result[language]["disturbed"] += 1
            self.assert_violation(rule_checks.check_commit_timing, f"the {language} digests")

    def test_rejects_false_early_and_missing_alarms(self):
        devices = self.find_result("readWatchdogs")
        devices[0]["alarms"].insert(0, {"lastSentAtMs": 0, "alarmAtMs": 1000, "nextSentAtMs": 100})
        devices[1]["alarms"][-1]["alarmAtMs"] = devices[1]["lastSentAtMs"] + 900
        devices[2]["alarms"].pop()
        devices[3]["alarms"][-1]["alarmAtMs"] += 200_000
        devices[4]["count"] -= 1
        for expected_text in ("false alarm", "early alarm", "no alarm", "late alarm", "heartbeats"):
            self.assert_violation(rule_checks.check_watchdogs, expected_text)

    def test_converts_an_alarm_to_the_clock_of_the_clients(self):
        alarm = self.find_result("readWatchdogs")[0]["alarms"][-1]
        self.restore_later(self.history.calls["clockOffsets"]).append({"result": {"behind": -50, "ahead": 50}})
        for machine, earliest_ms in (("behind", 950), ("ahead", 1050), ("unmeasured", 1000)):
            alarm.update(machine=machine, alarmAtMs=alarm["lastSentAtMs"] + earliest_ms)
            self.assertEqual(list(rule_checks.check_watchdogs(self.history)), [])
            alarm["alarmAtMs"] -= 1
            self.assert_violation(rule_checks.check_watchdogs, "early alarm")

    def test_rejects_a_call_that_hides_a_loss(self):
        self.find_result("probeCleanup").update(deleteWithDeadLetter=None, summaries=[])
        for expected_text in ("deleteWithDeadLetter", "summaries"):
            self.assert_violation(rule_checks.check_cleanup, expected_text)

    def test_rejects_a_fault_that_harms_another_group(self):
        self.find_result("probeFaultyHandlers")["healthyEvents"].pop()
        self.find_calls("listSuspended")[0]["result"].append({"group": "tally", "suspended": True})
        for expected_text in ("healthyEvents", "a healthy group was suspended"):
            self.assert_violation(rule_checks.check_isolation, expected_text)
