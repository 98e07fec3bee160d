# L15: The client turned one ID into another

Found by an independent model tester, on real processes.

**Symptom.** `"123_45"` became 12345, and the upload replaced that image.

**Cause.** `int()` accepts underscores, signs, spaces and non-ASCII digits.

**Fix.** A string must consist of ASCII digits. NumPy Booleans are refused, and so are mappings and sets where
values are paired with rows. Modes, regions and contradictory lists are checked by the gateway's rules before
the first batch. The feed example uses the same functions.

**Test.** `test_invalid_argument_sends_nothing`.

**Cost.** Programs that passed such strings now get `ValueError`.
