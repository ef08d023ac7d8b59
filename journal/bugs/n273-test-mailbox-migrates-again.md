# N273: A test mailbox migrated twice

Found by a tester (a model) in 0.7.0. A second `replaceGroup` with the same definition ran the migration again, unlike on a cluster, because `TestMailbox` did not compare the definitions. It now does.

**Test.** `definitions/repeated-replacement.js`.
