# U: manifest fields have no general feature gate

## Verdict

Refuted by reading for today's fields, and guarded for later ones. An older replica keeps unknown scalar fields, and
rejects only the delta of an unknown field of message type. Five such fields are newer than 0.2.0. The three
`PoolSizes` are set from level 2 on. The two `ImportOverlap`s come only from a new import's plan, which needs the
positions that a cluster reserves if it is created at level 2 or later.

`FeatureLevelTest.EveryNewMessageFieldOfTheManifestHasALevel` fails when another one is added. It does not check that
the author then gates the field; the mixed clusters of `tests/upgrade` exercise that.
