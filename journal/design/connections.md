# Faulty connections

Release 0.4.0 handled closed connections well, and silent, lossy or too many connections badly. All figures are single runs on a shared machine.

## Silence

A proxy that stopped forwarding kept a connection for 450 s, because its kernel still acknowledged the data. Heartbeats would
cost packets on every idle connection. Callers already repeat unanswered frames, so `SilenceDetector` adds a ping to a write that
follows an unanswered one by 2 s, and closes 6 s later. On a slow link that ping waits behind the upload, so a receiver that only reads
answers every 2 s unasked. The send behind the stalled proxy now takes 8.6 s.

## Packet loss

Three nodes in two network namespaces, with nftables dropping packets of one node in both directions; 5,000 messages/s for 25 s,
a tenth of them with an output. Highest output latency:

| Setting | 10% | 15% | 20% |
|---|---|---|---|
| Release 0.4.0 | 5.0 s | 50 s, unfinished after 70 s | 42 s |
| The build before this change | | 33 s | |
| Minimum retransmission timeout 20 ms, always | | 8.3 s | |
| Also linear timeouts, always | | 0.77 s | 35 s |
| Both, only while lossy | | 3.2 s | 34 s |
| The same with 8 ms | | | 9.6 s |
| 20 ms and BBR | | | 6.9 s (18 s at 20,000 messages/s) |
| **8 ms and BBR** | 0.18 s | 0.42 s | 1.6 s, 0.98 s |

Except for 1.6 s, the last row comes from a later build that also had faster failover, which may have moved leadership away.
The first guess, that backoff alone was the cause, held at 15% and not at 20%. The settings apply only while `LossDetector` sees
retransmissions: BBR delays bursts (tail-latency.md), and a short timeout should add packets to healthy connections. That cost was not measured.
HTTP connections keep the defaults.

## Descriptors

1,100 HTTP connections halted nodes with a limit of 1,024 descriptors. Refusing connections at a limit would lock out nodes, whose role is
unknown until the handshake. `ConnectionLimit` closes an inactive one instead. The same load now halts none.

## Seeds

Clients poll for nodes, and HTTP responses list some. At first Python polled every 15 s for a list up to 10 s old, and an idle client was stranded when three
machines were replaced in 16 s. With 5 s and a fresh list, 8 of 8 survived a replacement in 18 s.

## Python on a slow uplink

A batch of 1 MiB never fit its fixed timeout at 1 Mbit/s. Batch size and timeout now follow the last upload's rate: 2 MB take 16.7 s, and
16.8 s in Java. Writes of 256 KiB on every link cost 4-21% of the loopback rate in five pairs, so the size of a write follows the rate too. Five
pairs then gave 179,000-196,000 messages/s, against 184,000-209,000 for the earlier client.
