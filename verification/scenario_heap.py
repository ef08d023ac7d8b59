"""Checks the limits that follow from the heap: each stops growth, halts no node and loses no message."""

from cluster_test_case import ClusterTestCase

HEAP_BYTES = 256 << 20
NEW_NAMES = [f"other/{index}" for index in range(64)]


class SmallHeapTestCase(ClusterTestCase):
    MACHINE_COUNT = 3

    def setUp(self):
        self.start_cluster(self.MACHINE_COUNT, ["--limit=handlerTimeoutMs=20000"], f"-Xmx{HEAP_BYTES}")
        self.pids = self.cluster.list_pids(self.cluster.machines)
        self.run_script(
            """var target = { machine: 'machine-0' };
               var growing = defineGroup('growing', { onMessage({ body }, { briefcase, params }) {
                 briefcase[`key-${body.index}`] = String(Math.random()).padEnd(params.length, '.');
               } });
               createMailbox('unrelated', { ...target, groups: counter });
               sendNumbered(['unrelated'], 1)"""
        )

    def assert_other_mailboxes_serve(self):
        self.run_script("sendNumbered(['unrelated'], 99)")
        self.assert_counted("unrelated", 100)
        self.assertEqual(self.cluster.list_pids(self.cluster.machines), self.pids, "a node has halted")

    def cause_shortage(self):
        self.run_script(
            """var names = listNames('box', 40);
               const options = { groups: growing, params: { length: 100_000 }, onError: 'deadLetter' };
               createMailboxes(names, { ...target, ...options });
               sendNumbered(names, 100)"""
        )
        self.assert_converges(lambda: self.has_shortage("machine-0"), True)

    def has_shortage(self, machine):
        return f"{machine} refuses new state" in str(self.cluster.get_status().get("reasons"))

    def has_paused_group(self):
        return "is paused" in str(self.cluster.get_status().get("reasons"))

    def assert_creations_refused(self, names):
        for name in names:
            self.assert_refused(self.console.try_script(f"createMailbox('{name}', target)"), "LIMIT_EXCEEDED")


class HeapScenario(SmallHeapTestCase):
    def reboot_cluster(self):
        """State at a limit must fit in the heap of a node that replays it."""
        self.cluster.stop_machines(self.cluster.machines, is_reboot=True)
        self.assertEqual(self.cluster.start_nodes().wait(), 0)

    def assert_suspended(self, mailbox):
        suspended = self.run_script(f"waitUntilHandled('{mailbox}', {{ onSuspended: 'report' }})")
        self.assertEqual(["heap" in group["error"]["message"] for group in suspended], [True], suspended)

    def is_refused_for_space(self, script):
        """Runs `script`, and fails the test on any error but LIMIT_EXCEEDED."""
        response = self.console.try_script(script)
        if "error" in response:
            self.assert_refused(response, "LIMIT_EXCEEDED")
        return "error" in response

    def test_a_briefcase_stops_at_an_eighth_of_the_heap(self):
        self.run_script(
            """createMailbox('box', { ...target, groups: [growing, counter], params: { length: 1 << 20 } });
               sendNumbered(['box'], 80)"""
        )
        self.assert_suspended("box")
        size = self.run_script("describeMailbox('box').groups.find(({ name }) => name === 'growing').briefcaseBytes")
        self.assertTrue(0.9 * HEAP_BYTES / 8 < size <= HEAP_BYTES / 8, size)
        self.assert_other_mailboxes_serve()
        self.reboot_cluster()
        self.run_script("moveMailbox('box', { machine: 'machine-1' })")
        # Each node holds both copies until the source releases its own, and refuses growth meanwhile.
        replacement = "replaceGroup('box', growing, { params: { length: 0 } })"
        self.assert_converges(lambda: self.is_refused_for_space(replacement), False, timeout_seconds=10)
        self.assert_counted("box", 80)
        keys = self.run_script("Object.keys(getBriefcase('box', growing))")
        self.assertEqual(keys, [f"key-{index}" for index in range(1, 81)])
        self.assert_healthy()

    def test_timers_stop_at_a_fifth_of_the_heap(self):
        self.run_script(
            """createMailbox('box', { ...target, groups: defineGroup('timers', { onMessage({ body }, ctx) {
                 for (let index = 0; index < 5000; index++) ctx.setTimer(`${body.index}-${index}`, 3_600_000);
                 ctx.briefcase.timerCount = 5000 * body.index;
               } }) });
               sendNumbered(['box'], 60)"""
        )
        self.assert_suspended("box")
        timer_count = self.run_script("getBriefcase('box', 'timers').timerCount")
        self.assertTrue(0.9 * HEAP_BYTES / 5 < 256 * timer_count <= HEAP_BYTES / 5, timer_count)
        self.assert_other_mailboxes_serve()
        self.reboot_cluster()
        self.run_script("deleteMailbox('box', { force: true })")
        self.assert_healthy()

    def test_a_backlog_of_small_messages_stops_at_a_fifth_of_the_heap(self):
        script = """createMailbox('box', target);
                    var sender = openSender('numbered', { timeoutMs: 10_000 });
                    var sentCount = 0;
                    while (sentCount < 6_000_000) {
                      for (let index = 0; index < 20_000; index++) sender.send('box', { index: ++sentCount });
                      sender.flush();
                    }"""
        self.assertTrue(self.console.try_script(script).get("error", {}).get("retryable"), "the sender did not stop")
        self.assert_refused(self.console.try_script("sendMessage('box', {})"), "BACKLOG_FULL", is_retryable=True)
        backlog = self.run_script("describeMailbox('box').backlog")
        # The share of one mailbox has halved at 25/32 of the limit.
        self.assertTrue(0.75 * HEAP_BYTES / 5 < 16 * backlog < 0.8 * HEAP_BYTES / 5, backlog)
        self.assert_status_names("box")
        self.run_script("var other = openSender('other'); other.send('unrelated', { index: 2 }); other.close()")
        self.assert_counted("unrelated", 2)
        self.assertEqual(self.cluster.list_pids(self.cluster.machines), self.pids, "a node has halted")
        self.reboot_cluster()
        self.run_script("attachGroup('box', counter); sender.flush({ timeoutMs: 60_000 })")
        self.assert_counted("box", self.run_script("sentCount"))
        self.assert_healthy()

    def test_outboxes_pause_at_a_32nd_of_the_heap(self):
        self.run_script(
            """createMailbox('box', { ...target, groups: defineGroup('forwarder', { onMessage({ body }, ctx) {
                 ctx.briefcase.count = body.index;
                 ctx.send('absent', body);
               } }) });
               sendNumbered(['box'], 300, '.'.repeat(100_000))"""
        )
        self.assert_status_names("box")
        self.assert_other_mailboxes_serve()
        handled_count = self.run_script("sleep(3000); getBriefcase('box', 'forwarder').count")
        self.assertTrue(0.5 * HEAP_BYTES / 32 < 100_000 * handled_count < 1.5 * HEAP_BYTES / 32, handled_count)
        self.run_script("var deletedCount = 0")
        self.assert_converges(lambda: self.run_script("deletedCount += deleteDeadLetters(listDeadLetters('box'))"), 300)
        self.assert_healthy()

    def test_a_mailbox_has_at_most_10000_subscriptions(self):
        self.run_script("createMailbox('box', target)")
        self.run_script("for (const name of listNames('reader', 10_000)) openSubscription('box', name).close()")
        self.assert_refused(self.console.try_script("openSubscription('box', 'other')"), "LIMIT_EXCEEDED")
        self.run_script("openSubscription('box', 'reader/0').delete(); openSubscription('box', 'other').close()")
        self.assert_other_mailboxes_serve()

    def test_a_shortage_refuses_new_state_and_skips_no_message(self):
        self.cause_shortage()
        self.assert_creations_refused(NEW_NAMES)
        self.assert_other_mailboxes_serve()
        self.assertEqual(self.run_script("listDeadLetters(names).length"), 0)
        self.run_script("deleteMailbox(names.slice(2), { force: true }); waitUntilHandled('box/*')")
        keys = self.run_script("Object.values(getBriefcases('box/*', growing)).map(Object.keys)")
        self.assertEqual(keys, [[f"key-{index}" for index in range(1, 101)]] * 2)
        self.assert_healthy()

    def test_results_of_any_size_halt_no_node(self):
        self.run_script(
            """var large = defineGroup('large', { onMessage({ body }, { briefcase, params }) {
                 briefcase.bytes = new Uint8Array(params.length).fill(body.index);
               } });
               createMailbox('huge', { ...target, groups: large, params: { length: 120 << 20 } });
               var names = listNames('box', 20);
               createMailboxes(names, { ...target, groups: large, params: { length: 20 << 20 } });
               sendNumbered(['huge', ...names], 1)"""
        )
        self.assert_suspended("huge")
        self.assert_converges(self.has_paused_group, True)
        self.assert_other_mailboxes_serve()
        # Each deletion makes space for a paused group.
        self.run_script(
            """var remaining = names;
               while (remaining.length > 0) {
                 const handled = remaining.filter((name) => describeMailbox(name).backlog === 0);
                 if (handled.length > 10) throw new Error(`${handled.length} briefcases exceed the heap`);
                 if (handled.length > 0) deleteMailbox(handled, { force: true });
                 remaining = remaining.filter((name) => !handled.includes(name));
                 sleep(200);
               }"""
        )

    def test_large_results_of_all_leaders_at_once_halt_no_node(self):
        self.run_script(
            """var large = defineGroup('large', { onMessage({ body }, ctx) {
                 ctx.briefcase.bytes = new Uint8Array(20 << 20).fill(body.index);
                 ctx.log('commits this run');
               } });
               var names = listNames('box', 6);
               names.forEach((name, index) => createMailbox(name, { machine: `machine-${index % 3}`, groups: large }));
               for (let round = 0; round < 5; round++) {
                 sendNumbered(names, 1);
                 waitUntilHandled(names);
               }"""
        )
        self.assert_other_mailboxes_serve()

    def test_many_small_briefcases_halt_no_node_before_or_after_a_reboot(self):
        self.run_script(
            """var groups = listNames('group', 12).map((name) => defineGroup(name.replace('/', '-'), {
                 onMessage({ body }, { briefcase }) { if (body.index === 2) briefcase.bytes = new Uint8Array(960); },
               }));
               var names = listNames('box', 16_000);
               createMailboxes(names, { groups });
               sendNumbered(names, 1);
               sendNumbered(names, 1)"""
        )
        self.assert_converges(self.has_paused_group, True)
        self.assert_other_mailboxes_serve()
        self.reboot_cluster()
        self.assert_converges(self.has_paused_group, True)
        self.assert_counted("unrelated", 100)
        self.run_script("deleteMailbox(names.slice(2000), { force: true }); waitUntilHandled('box/*')")
        self.assert_healthy()


class OwnerShortageScenario(SmallHeapTestCase):
    """With three machines, all can have a shortage, and then the directory alone refuses every name."""

    MACHINE_COUNT = 6

    def test_a_shortage_of_the_owner_alone_refuses_creations(self):
        self.assert_healthy()
        self.cause_shortage()
        self.assert_creations_refused(NEW_NAMES)
        self.assertEqual(self.run_script("listMailboxes('other/*')"), [])
        # machine-2 has no replica of machine-0. Each success shows that the directory did not refuse the name.
        responses = [
            self.console.try_script(f"createMailbox('{name}', {{ machine: 'machine-2' }})") for name in NEW_NAMES
        ]
        self.assertTrue(any("result" in response for response in responses), responses[0])
        self.assert_other_mailboxes_serve()
