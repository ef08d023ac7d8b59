# Creations with their own params

**Problem.** A request carried one list of groups, compared by the identity of its arrays. Mailboxes with their own params, and even with equal params
in separate arrays, needed a request and log entries each.

**Change.** A request's mailboxes share their `CreationShape`, and each may have its own params. The directory checks and hashes them one by one.

20,000 mailboxes with 300 bytes of code, on three nodes with one core each, which the Java client shared. The last column is the slowest concurrent `sendMessage` during the creations with distinct params.
Old and new alternated on a busy machine; each cluster ran the distinct case three times.

| Version | Clusters | Shared group | Equal params | Distinct params | Slowest send |
|---|---|---|---|---|---|
| 0.6.0 | 2 | 0.4-0.5 s | 3.6-4.8 s | 3.7-5.9 s | 30-180 ms |
| Up to 1,000 in a request | 1 | 0.5 s | 0.6 s | 1.0-1.5 s | 433-561 ms |
| Up to 32 in a request (chosen) | 2 | 0.4-0.5 s | 0.5-0.6 s | 1.4-2.3 s | 116-185 ms |

The largest requests were fastest, but a directory's loop then hashed thousands of specs in a row, which is the probable cause of the slow sends.
A stored hash takes about a dozen SHA-256 digests. A cheaper one would allow the larger requests, and needs both forms for stored mailboxes.

**Tests.** `CreationParamsTest`.
