# N141: Concurrent descriptions of a large mailbox halted a node

- **Found by:** a tester (a model), on node processes. Release 0.5.0 has it too.
- **Symptom:** With params of 100,000 rows, 300 parallel `GET /v1/mailbox` requests halted a node with a heap of 256 MiB. The monitor token may send them.
- **Cause:** Each request held the params and an encoded copy while it waited for its conversion to JSON, and no budget counted them. `GET /v1/briefcase` also fetched the params, only to learn the briefcase's size.
- **Fix:** Both first fetch a description without details, which now has `paramsBytes`. The full one waits for a reservation.
- **Rejected:** A limit on concurrent descriptions. Those of a shard without a leader would block all others.
- **Test:** `LargeResponseTest.parallelDescriptionsOfLargeParamsHaltNoNode`. A first version, with one large string, passed without the fix.
- **Gap:** A second tester (a model) halted the gateway or the owner with a mailbox of 10,000 subscriptions. Both now count those, and the gateway keeps only the size of the first description
  (`parallelDescriptionsOfManySubscriptionsHaltNoNode`).
- **Cost:** One more round trip for each description. In the tester's bursts, about half of the requests get 503 after 30 s.
