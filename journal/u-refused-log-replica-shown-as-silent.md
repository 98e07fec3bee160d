# U: a refused log replica of release 0.3.0 is shown as silent

Found by `tests.upgrade.feature_gate` with release 0.3.0, which timed out at "refusal of log-2". **Open, not attempted.**

**Symptom.** After the level had risen, a log replica was restarted with release 0.3.0. Its peers refused it and logged that,
and it got no records. But `kestrel status` did not show it as `refused`.

**Cause.** Only a heartbeat marks a node as refused. If the replica's disk already holds level 3, release 0.3.0 refuses its own
connections, all of which have level 2, so it sends none. If it was stopped before it stored that level, it does. The script
restarts it as soon as the level has risen, so it can meet either case.

**Possible fix.** The leader could record the name of each peer whose call it refuses.

**Test.** `test_refused_log_replica.py`, an expected failure.
