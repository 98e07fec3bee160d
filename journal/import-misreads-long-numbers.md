# The import changed components with 20 or more digits

Found by a model review of release 0.4.0.

**Symptom.** After a successful JSON Lines import of 500 vectors written with `%.20f`, every stored vector differed from its
file (median cosine 0.84). PostgreSQL's `numeric` division writes such numbers. Uploads were correct.

**Cause.** The import used the On-Demand API of simdjson 3.0.1, whose `get_double` lets the mantissa overflow. The HTTP API uses the DOM parser.

| Option | Result |
|---|---|
| `std::from_chars` on each token | Correct values, but a second grammar: it accepts `01`, `.5` and `nan`, which the API refuses |
| The API's reader for the whole line | Refuses `NaN` and 128-bit integers in ignored fields, and loses the text of an ID such as `42.0` |
| **The API's reader for the vector's text** | Chosen. One parser decides every notation |

**Cost.** User CPU seconds of `kestrel import --dry-run --threads 1` for 200,000 rows, measured in three alternating runs on a busy machine:

| Notation | Before | After |
|---|---|---|
| `%.8f` | 0.58 to 0.66 | 0.68 to 0.78 |
| Shortest form of a double | 0.67 to 0.95 | 0.88 to 1.19 |
| `%.20f` | 1.05 to 1.21, with wrong values | 1.90 to 2.34 |

**Tests.** `test_number_forms.py` imports and uploads each notation, and compares both stored vectors with Python's `float`.
It also checks that both refuse the same malformed numbers.
