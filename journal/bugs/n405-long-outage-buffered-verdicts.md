# N405: after an outage of over an hour, uploads got wrong verdicts

**Found by** a tester (a model). One true alarm was missing, and two healthy devices got 118, all unmarked.

**Cause.** A mailbox's clock made up for at most an hour. Beyond that the channel's offset changed, which put the outage's readings before the last one that preceded it.

**Fix.** A mailbox that has had supplied times makes up for any outage.

**Test.** `LongTimeSpanTest.uploadAfterALongOutageRaisesTheAlarmOfItsSilence`.

**Cost.** In such a mailbox, the timers that count from an event no longer stand still in a long outage.
