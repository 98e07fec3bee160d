# U: a refused log replica of release 0.3.0 is shown as silent

Found by `tests.upgrade.feature_gate` with release 0.3.0, which timed out at "refusal of log-2".

**Symptom.** After the level had risen, a log replica was restarted with release 0.3.0. Its peers refused it and logged that,
and it got no records. But `kestrel status` did not show it as `refused`.

**Cause.** Only a heartbeat marks a node as refused. If the replica's disk already holds level 3, release 0.3.0 refuses its own
connections, all of which have level 2, so it sends none. The script failed so in five of five runs, two of them with earlier
commits of 0.4.0, and had passed once before. It restarts the replica as soon as the level has risen, which probably decides whether the
disk holds that level. With `--last hot-1 builder-0 controller-1` it passes, as does the whole script with release 0.2.0.

**Options.** Recording each refused call would miss this replica, which refuses its peers before it calls them. It does complete handshakes.
So every process keeps the level of its last handshake with each name, and the leader lists a log member as refused while that level is too low. The
next handshake of the upgraded replica ends that, so no timeout is needed. Its release is unknown, and is shown as `<0.5.0`.

**Test.** `test_refused_replica_without_a_heartbeat_is_shown_as_refused`, which was an expected failure.
