# Start-up of nodes

Problem: seven nodes on a core needed 130 s to become healthy, and a cold node loaded classes and linked lambdas under its first load.
The Graal compiler had excluded a class archive ([restart-time.md](restart-time.md)), and nodes no longer have it.

| Option | Verdict |
|---|---|
| An AOT cache from one recorded JVM | Not built. One JVM is not both a leader and a restarted node, and C1 does not use the cache's profiles. |
| Static archives with `-XX:+AOTClassLinking`, from the merged class lists of a training cluster | Chosen: one each for nodes (52 MiB), workers (18) and the `node` and `status` commands (47). |
| One archive for all three | A JVM loads all linked classes at its start, so each worker would pay for the node's. |
| Create them at a node's first start | 1,000 machines would each spend 25 s on it. The build does it once. |
| Start secondary nodes after the primary one | Built later, for restarts; see [faults-on-small-machines.md](../measurements/faults-on-small-machines.md). |

Three machines of one core each, with TLS and no mailboxes, from a copied tree. The runs alternated on a host with a load average of
about 80 on 32 cores, so the wall times are noisy upper bounds.

| | With archives | Without |
|---|---|---|
| CPU seconds until serving, primary node | 2.9, 3.4, 2.9 | 4.3, 3.9, 3.6 |
| The same, secondary node | 2.2, 2.8, 2.2 | 3.5, 3.0, 2.9 |
| Two nodes per core: healthy, s | 8.7, 27.3, 10.5 | 19.3, 12.2, 10.5 |
| Seven: healthy, s | 24.8, 24.4 | 44.5 |
| Two: the primary node serves after its machine's restart, s | 4.3, 5.2, 6.6 | 15.8, 7.7, 6.2 |
| Seven: the same | 21.8, 11.8 | 19.1 |

The target of 3 s for a restart is missed. The launcher takes 0.9 CPU seconds. Of a node's first 2.0, C1 takes 0.8, the main thread 0.6
and the loop 0.4. Default compile thresholds moved 0.3 s from C1 to the interpreter. About 250 classes are still loaded or generated
at start. The effect on the first minute's latency was not measured.

On 25 one-core machines with seven nodes each, commit 6270324 was healthy after about 42 s. A seed's primary node listened only after 14 s, and C1 took about 40% of
the CPU time. With over three nodes per core, secondary nodes therefore wait 7 s at a first start too. All secondary nodes skip the move warm-up, and the TLS key no longer
passes through a PKCS12 store. The gain of these changes was not measured.

Mistakes:

- The first training killed its nodes. A JVM lists resolved call sites only at a normal exit, so about 950 classes, mostly lambdas, stayed outside.
- Without those call sites, class linking gained nothing over a plain archive.
- A linked archive that was dumped without `--enable-native-access` gained nothing, because module options must match.

A JVM also rejects an archive if the order or the modification times of the jars differ, and a copy can change both. The launcher sorts the
class path and gives the jars a fixed time.
