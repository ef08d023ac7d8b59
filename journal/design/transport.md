# Transport

The problem: carry 250 MB/s per node with no thread hand-off, authenticate every connection, and stay cheap on one-core
machines where a packet costs 300 us of CPU.

## Design

- One port. A 10-byte preamble before TLS names the loop, and the channel is registered there. Anything else is HTTP, so
  a node's URL follows from its address.
- A frame is copied once in each direction, and a connection is written once per loop iteration.
- Two node loops share one connection for both directions, so that TCP acknowledgements can travel with data. The gain
  was not measured.
- Netty 4.2 runs queued tasks for up to 1 s before it polls sockets again (`SingleThreadIoEventLoop`). That is longer
  than the failover target allows, so our loop returns to I/O after 1 ms of tasks.

[frame-path.md](frame-path.md) describes the later path of a frame, without Netty's TLS handler.

## TLS provider

Loop thread CPU on loopback, 64 KiB frames, three runs after a warm-up, on 32 cores with a load average above 40:

| | Send, ns/byte | Receive, ns/byte | MB/s of one loop | New connection, client + server |
|---|---|---|---|---|
| No TLS | 0.43-0.50 | 0.33-0.37 | 1,390-1,680 | 0.2-0.8 ms |
| BoringSSL | 0.67-0.71 | 0.61-0.68 | 970-1,220 | 2.3-3.1 ms |
| JDK | 0.97-1.03 | 1.18-1.22 | 580-640 | 5.6-5.9 ms |

BoringSSL is the default, and Netty falls back to the JDK where its library does not load. Clients pin the cluster's
certificate and then send a token. Mutual TLS would add a signature and a verification per connection; it was not built.

## Loopback

The first design used an HMAC challenge for every role on loopback. But all devices share a token, so any device could
then have acted as a node toward the others. The device role now always uses TLS.

## Silent partitions

`TCP_USER_TIMEOUT` is 4 s and a connect attempt lasts 2.9 s, so no retransmission interval grows past about 2 s. In
network namespaces, after two partitions of 17 s, the first new connection existed 19 ms and 91 ms after the link
returned. There was no run without the option.

## Very large frames

A commit or a response can hold a briefcase of 256 MiB. Reading the code showed that such a frame was copied whole into
direct memory, and that the connection dropped all other frames while more than 64 MiB were queued. By calculation, two
copies occupy a 1 Gbit/s link for 4 s, and the election timeout is 1.2 s.

Frames from 16 MiB now travel in fragments of 256 KiB, 1 MiB at a time, and other frames pass between them. A heartbeat
that overtakes an entry would be rejected and cause a retransmission, so while the peer is not writable it names the last
acknowledged entry. On loopback and saturated cores, a briefcase of 250 MB committed in 6.5 s without an election, and was
read back in 6.6 s. There was no run on a slow link, and none without the change.
