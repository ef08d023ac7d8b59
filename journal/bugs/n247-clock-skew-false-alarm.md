# N247: a node's clock that was ahead raised an unmarked false alarm

**Found by** a tester (a model). It traced one failing random seed to this.

**Cause.** A client's new stream starts with the wall clock offset that another node gave. The leader took the skew for the batch's age, and backdated the first message.

**Fix.** That of [N244](n244-delayed-first-message.md): only a batch with an exact bound is backdated, and never beyond it.

**Test.** `FirstMessageTest.nodeWhoseClockIsAheadDoesNotBackdateAFirstMessage`.
