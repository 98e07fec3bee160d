# B7: The import failed on valid input, and ignored the controller's settings

Found by an independent model tester, on real processes.

**Symptom.** A non-ASCII column name gave "checksum mismatch". An import without `TMPDIR` failed.
`controller:handoff.age_days` did not reach the import, nor `controller:partition.replicas` the status and
`node drain`.

**Cause.** Names were cut inside a character and stored as a protobuf string. A sample index was built in
`TMPDIR`. Commands read only the general settings.

**Fix.** Names are cut at a character boundary, and invalid UTF-8 is escaped. The sample is built in a memory
file. The cluster's settings take these values from the first controller.

**Tests.** `test_harmless_cells_are_ignored`, `tests/integration/test_import_environment.py`.

**Cost.** The sample's index file is briefly held in memory.
