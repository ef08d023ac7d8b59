# K72: a test lost its bound of 200 ms for dead letters

A review by a model found that `FaultyGroupTest.deadLettersDoNotWaitForTheLog` no longer checks the time.

Over 100 seeds of the simulator, the last of 50 dead letters applied 17 to 100 ms after the last acknowledgement for 84 seeds, and after 177 to 224 ms for 16, of which 10 miss the bound. Waiting for the log would take 1,000 ms,
so the mechanism works. The cause of the slower seeds was not found, and no fix was tried. No document promises the bound. The expected failure is `deadLettersApplyWithin200MsOfTheLastAcknowledgement`.
