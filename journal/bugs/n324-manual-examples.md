# Examples failed on the tutorial's cluster, and the archive had dead links (N324)

**Found by.** Testers (models), who followed the manual.

**Cause.** CI ran each page on an empty cluster, but a reader has the tutorial's `rig/0` to `rig/999`. The history page got `GROUP_CONFLICT`, and the agent's template never applied. The archive lacked the files to which its manual links.

**Fix.** Those two pages use names of their own. `DocumentationTest` and the agent's `TutorialTest` run the tutorial first; both failed before the change. The archive has the linked files, and `check-distribution.sh` follows every link. An empty cluster file is named as such.

**Open.** After a replacement with `from` has failed, `setParams` says that it is still replaying, and `status` calls the group suspended although the old code runs.
