# N70: Python could not connect to a seed by its short name

- **Found by:** a tester (a model).
- **Symptom:** `UNAUTHORIZED` for a hostname mismatch.
- **Cause:** A node's certificate listed only its advertised host.
- **Fix:** It also lists the hosts of the seeds. Each node has the cluster's key, so that grants nothing new.
- **Test:** `ClusterFileTest.hostCertificateCoversTheSeeds`.
