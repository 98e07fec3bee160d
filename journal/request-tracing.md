# From a request ID to the node that delayed the search

With one cold node paused, a search took 300 ms and was partial. Neither its reply nor any log named the
request or the node.

| Decision | Alternative | Reason |
|---|---|---|
| The HTTP server sets `X-Request-Id` | The gateway's endpoints | The server also answers by itself: 408, 413, 429 and malformed requests |
| `ReadCoordinator` records every attempt of every read | Only if `profile` is set | A search is known to be slow only at its end. It costs one allocation |
| The profile spans all plans of a read | Take it from the last plan, like `stats` | The attempt that caused a new plan is the interesting one |
| An unanswered attempt is `timeout` after its deadline, and otherwise `cancelled` | Always `timeout` | The loser of a hedge delayed nothing |
| The ID stays in the gateway | Send it to the nodes, which log it too | The profile names the node, and a paused node logs nothing |
| At most 10 lines in any second, with a count of the omitted searches | A token bucket | A bucket's burst would exceed the documented rate |

The log line is JSON, because a request ID is the client's text. It includes the lookup of `image_id`, which
the reply's `profile` omits so that its length equals `stats.attempts` unless the read was planned again. A search that
ends in `visibility_unconfirmed` or `position_not_reached` is not logged: its error names the cause.
