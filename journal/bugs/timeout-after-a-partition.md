# A live client timed out when a partition ended

## Symptom

In the campaign in [four regions](../measurements/four-regions.md), one of 16,000 rigs raised a false alarm, marked `clientTimeout`, 2 s after a cut of 30 s had ended. Its device was in the cut region and had kept sending.

## Cause

The shard that a client polls reports a timeout if it lies across the cut. The owner then asks the client's [witnesses](../design/client-witnesses.md), and if that fails, another node of their site.
One response of that node counted as proof that no partition explained the failure. But the call to the witness had failed before the links returned, and its retry started only with the verdict.

We inferred this from the mark, the time and the code; the nodes do not log verdicts. `WitnessPeerTest` lets one machine of a site return first, and gave the same alarm.

## Fix

The other nodes must keep responding for 8 s while the witness fails. If a client dies together with all its witnesses, its alarm is that much later.

Two responses around one failure were not enough in theory, because a connection attempt from the time of the cut can still fail afterwards.
