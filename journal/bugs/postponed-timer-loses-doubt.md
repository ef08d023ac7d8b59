# A postponed timer repeated its sends after a forced recovery

**Found by** CI, after blocks got their start ([N243](n243-later-block-hides-silence.md)). A chain of timers delivered five of its six sends twice.

**Cause.** A commit that only postpones a timer looked like one that sets it anew, and so ended its doubt. Until then the test's postponement had always been in the commit of the first expiration, which passes the doubt on.

**Fix.** A timer that has moved by exactly the postponements of its commit keeps its doubt (`TimerApplier.commitChange`).

**Test.** `RepeatedEffectTest.newMessagesDoNotHideTheRepeatedSendsOfATimerAtARelay`.
