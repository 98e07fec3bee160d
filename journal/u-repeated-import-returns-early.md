# U: a repeated import returned before its images were searchable

A lead from review, shown on real processes.

**Symptom.** After the commit, and with no search node holding the partitions, a repeated command printed "already
imported" and exited with 0. A shard that arrived after the commit did the same.

**Cause.** Only a process that had seen the import's job waited for replicas.

**Fix.** Every run waits until each partition has a ready replica.

**Test.** `test_repeated_import_waits_until_its_images_are_searchable`.

**Cost.** The command also waits during an outage of a tier that holds none of its images.
