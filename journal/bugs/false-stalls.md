# A client on busy cores hid its silences

- **Found by:** a tester (a model), on real processes, also with 0.5.0.
- **Symptom:** A script that never blocked had no alarm for 24 to 63% of its silences of 1.4 s, while other processes loaded its cores.
- **Cause:** Under CPU pressure the client collects messages every 67 ms, and dates them by the first. Its last message thus seemed up to 134 ms old. That counted as a wait for the cluster, which is subtracted from a silence.
- **Fix:** The producer records the time of each message, and a stall counts from the last one.
- **Test:** `StallDetectorTest`. With the fix, the tester's script missed 0 of 84 silences.
- **Cost:** One reading of the clock for each message that a Java client or a script sends.
